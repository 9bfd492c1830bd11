# docker build --build-arg VERSION=v1.0.0 --tag REGISTRY/cutline:v1.0.0 .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
ARG VERSION
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -o cutline \
    -ldflags "-X github.com/muralto/cutline/internal/cli.releaseVersion=$VERSION" ./cmd/cutline

# The binary is static, and contains the time zones.
FROM scratch
COPY --from=build /source/cutline /cutline
USER 65532:65532
EXPOSE 7400 7401 7402
ENTRYPOINT ["/cutline"]
CMD ["server"]
