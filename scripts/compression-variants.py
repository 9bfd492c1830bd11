#!/usr/bin/env python3
"""Measures the variants of journal/compression.md side by side, each on two of 32 CPUs.

The argument is "files" or "pages". Figures are means over the classes, weighted by their shares of the keys.
"""
import os
import subprocess
import sys

SHARES = {"vm": 0.25, "dns": 0.4, "policy": 0.25, "quota": 0.1}


def run_variants(package, runs):
    """Yields the name and the metrics of each (variant, block_kib, benchmark) in runs."""
    processes = []
    for index, (variant, block_kib, benchmark) in enumerate(runs):
        environment = dict(os.environ, COMPRESSION_VARIANT=variant, COMPRESSION_BLOCK_KIB=str(block_kib))
        command = ["taskset", "-c", f"{2 * index},{2 * index + 1}", "go", "test", package, "-run", "^$",
                   "-bench", benchmark, "-benchtime", "400ms"]
        processes.append(subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True))
    for (variant, block_kib, _), process in zip(runs, processes):
        output = process.communicate()[0]
        if process.returncode != 0:
            sys.exit(output)
        metrics = {}
        for fields in (line.split() for line in output.splitlines() if "ns/op" in line):
            name = fields[0].rsplit("-", 1)[0].partition("/")[2]
            metrics.update({(name, unit): float(value) for value, unit in zip(fields[2::2], fields[3::2])})
        yield f"{variant}/{block_kib}", metrics


def format_columns(metrics, columns, shares):
    means = (sum(share * metrics[f"{name}/{step}", unit] for name, share in shares.items()) for step, unit in columns)
    return " ".join(f"{mean:.0f}" for mean in means)


def measure_files():
    sizes = {"none": [4, 16], "s2": [4, 8, 16, 64], "s2-better": [8, 16], "zstd-1": [4, 16, 64], "zstd-3": [16]}
    steps = ["write_base", "open_and_load", "rows=1", "rows=200", "rows=4000"]
    columns = [("write_base", "file-bytes/key")] + [(step, "cpu-ns/item") for step in steps]
    print("variant bytes", *steps, "| incompressible | bytes by class")
    runs = [(variant, size, "WorkloadFiles") for variant in sizes for size in sizes[variant]]
    for name, metrics in run_variants("./internal/history", runs):
        print(name, format_columns(metrics, columns, SHARES), "|", format_columns(metrics, columns, {"random": 1}),
              "|", *(format_columns(metrics, columns[:1], {class_name: 1}) for class_name in SHARES))


def measure_pages():
    sizes = {"s2": [16, 64, 1024], "s2-better": [64], "zstd-1": [64, 1024], "zstd-3": [64]}
    print("variant bytes encode decode | policy | incompressible")
    runs = [(variant, size, "ScanPage") for variant in sizes for size in sizes[variant]]
    for name, metrics in run_variants("./internal/grpcapi", runs):
        for form in ["plain", "compressed"] if name == "s2/64" else ["compressed"]:
            columns = [(f"{form}/encode", "bytes/row"), (f"{form}/encode", "ns/row"), (f"{form}/decode", "ns/row")]
            groups = (format_columns(metrics, columns, shares) for shares in [SHARES, {"policy": 1}, {"random": 1}])
            print(name, form, " | ".join(groups))


{"files": measure_files, "pages": measure_pages}[sys.argv[1]]()
