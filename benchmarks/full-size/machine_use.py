#!/usr/bin/env python3
"""Measures what machines do during a run.

"record" writes one machine's counters for an interval as JSON. "summarize" prints a table of such files.
"""
import argparse
import collections
import json
import re
import ssl
import statistics
import subprocess
import time
import urllib.request
from pathlib import Path

TICKS_PER_SECOND = 100
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRIC_PATTERN = re.compile(r"^((?:baton_(?:write_stage|wait)_seconds|jvm_gc_collection_seconds)_(?:sum|count)\S*|baton_\w+_total\S*) (\S+)$", re.M)


def read_thread_seconds(pid: int) -> dict[str, float]:
    """Returns the CPU time of the process's threads, summed by their names without numbers."""
    seconds: dict[str, float] = collections.defaultdict(float)
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            name, fields = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
        except OSError:
            continue  # The thread has ended.
        seconds["thread " + re.sub(r"[-#\d]+$", "", name)] += sum(map(int, fields.split()[11:13])) / TICKS_PER_SECOND
    return seconds


def read_segment_counts(pid: int) -> dict[str, int]:
    """Returns the TCP segments of each of the process's sockets. The machine's total would include those of a tunnel."""
    lines = subprocess.check_output(["ss", "--tcp", "--info", "--numeric", "--oneline", "--processes"], text=True).splitlines()
    return {" ".join(line.split()[3:5]): sum(map(int, re.findall(r" segs_(?:in|out):(\d+)", line))) for line in lines if f"pid={pid}," in line}


def read_metrics(url: str, tls_directory: Path) -> dict[str, float]:
    context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
    context.load_cert_chain(tls_directory / "tls.crt", tls_directory / "tls.key")
    with urllib.request.urlopen(url, context=context, timeout=30) as response:
        return {name: float(value) for name, value in METRIC_PATTERN.findall(response.read().decode())}


def read_counters(options: argparse.Namespace) -> dict[str, float]:
    cpu_ticks = map(int, Path("/proc/stat").read_text().split()[1:])
    counters = {f"cores {name}": ticks / TICKS_PER_SECOND for name, ticks in zip(CPU_FIELDS, cpu_ticks)}
    counters |= {"time": time.time()} | read_thread_seconds(options.pid)
    return counters | (read_metrics(options.metrics_url, options.tls_directory) if options.metrics_url else {})


def record_rates(options: argparse.Namespace) -> None:
    time.sleep(max(0.0, options.start_at - time.time()))
    first, first_segment_counts = read_counters(options), read_segment_counts(options.pid)
    time.sleep(options.seconds)
    last = read_counters(options)
    # A socket that has closed meanwhile is not counted.
    last["packets"] = sum(count - first_segment_counts.get(socket, 0) for socket, count in read_segment_counts(options.pid).items())
    elapsed_seconds = last.pop("time") - first["time"]
    rates = {name: (value - first.get(name, 0)) / elapsed_seconds for name, value in last.items()}
    print(json.dumps({"group": options.group, "name": options.name, "rates": rates}))


def derive_figures(rates: dict[str, float]) -> dict[str, float]:
    """Replaces each histogram's sum and count with its mean."""
    figures = {}
    for name, rate in rates.items():
        if "_seconds_sum" in name:
            count = rates[name.replace("_seconds_sum", "_seconds_count")]
            figures[name.replace("_seconds_sum", " mean ms ")] = 1000 * rate / count if count else 0
        elif "_seconds_count" not in name:
            figures[name] = rate
    return figures


def print_summary(options: argparse.Namespace) -> None:
    groups = collections.defaultdict(list)
    for path in options.files:
        record = json.loads(path.read_text())
        groups[record["group"]].append((record["name"], derive_figures(record["rates"])))
    print("| machines | figure, per second unless it is a mean | median | 90% | highest | on |\n| --- | --- | --- | --- | --- | --- |")
    for group, machines in sorted(groups.items()):
        for figure in sorted({name for _, figures in machines for name in figures}):
            ranked = sorted((figures.get(figure, 0), name) for name, figures in machines)
            if ranked[-1][0] >= 0.01:
                values = (statistics.median(value for value, _ in ranked), ranked[len(ranked) * 9 // 10][0], ranked[-1][0])
                print(f"| {group} | {figure} | {' | '.join(f'{value:.2f}' for value in values)} | {ranked[-1][1]} |")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("record")
    command.add_argument("group", help="such as east")
    command.add_argument("name")
    command.add_argument("--pid", type=int, required=True, help="of the server or the generator")
    command.add_argument("--start-at", type=int, required=True, help="seconds since 1970")
    command.add_argument("--seconds", type=int, required=True)
    command.add_argument("--metrics-url")
    command.add_argument("--tls-directory", type=Path)
    command.set_defaults(run=record_rates)
    command = commands.add_parser("summarize")
    command.add_argument("files", type=Path, nargs="+")
    command.set_defaults(run=print_summary)
    return parser.parse_args()


if __name__ == "__main__":
    parsed_options = parse_arguments()
    parsed_options.run(parsed_options)
