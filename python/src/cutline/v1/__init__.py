"""The messages of the gRPC API. `make generate-python` writes the other modules of this package."""
