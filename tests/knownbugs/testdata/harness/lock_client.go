package main

import (
	"context"
	"encoding/json"
	"os"

	"github.com/muralto/cutline/client"
)

var cluster struct {
	Nodes []struct {
		Name, Endpoint string
		PID            int
	}
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err) // The exit code is 2.
	}
	return value
}

func main() {
	requireValue(0, json.Unmarshal(requireValue(os.ReadFile(os.Args[1])), &cluster))
	var endpoints []string
	for _, node := range cluster.Nodes[:3] {
		endpoints = append(endpoints, node.Endpoint)
	}
	store := requireValue(client.New(client.Config{Endpoints: endpoints}))
	if hasBug := runScenario(context.Background(), store, os.Args[2] == "True"); hasBug {
		os.Exit(1)
	}
}
