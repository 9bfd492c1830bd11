version: v2
inputs:
  - directory: .
    paths: [v3lock.proto, v3election.proto]
plugins:
  - local: [go, run, google.golang.org/protobuf/cmd/protoc-gen-go]
    out: ..
    opt: module=github.com/muralto/cutline/internal/frontend/etcdapi
  - local: [go, run, google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2]
    out: ..
    opt: module=github.com/muralto/cutline/internal/frontend/etcdapi
  - local: [go, run, github.com/grpc-ecosystem/grpc-gateway/v2/protoc-gen-grpc-gateway@v2.29.0]
    out: ..
    opt: module=github.com/muralto/cutline/internal/frontend/etcdapi,grpc_api_configuration=routes.yaml
