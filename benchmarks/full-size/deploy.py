#!/usr/bin/env python3
"""Runs the main job on many machines, with TLS and default settings. See docs/benchmark.md.

The hosts file has one "HOST ROLE" per line. The roles are east, west, third, store, client and loader.
The three hosts with the role store are in the sites of east, west and third, in that order.
"""
import argparse
import datetime
import json
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PAIR, SOURCE = "orders", "depot"
CLUSTERS = ("east", "west", "third")
ZONE_COUNT = 3
CLIENTS_PER_HOST = 100
# The full load is that of 40 servers per cluster.
RATES_PER_SERVER = {"--rate": 15_000, "--read-rate": 1_500, "--bulk-rate": 5_000, "--inbound-rate": 2_500}
RATE_OPTIONS_BY_ROLE = {"client": ("--rate", "--read-rate"), "loader": ("--bulk-rate", "--inbound-rate")}
# One heap holds 100 clients, and G1 would pause them all about once a second. See journal/request-path-cost.md.
CLIENT_JAVA_OPTIONS = "-XX:+UseShenandoahGC -Xms4g -Xmx4g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages"


class Deployment:
    """The machines of a hosts file, and the directory with their configuration and certificates."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.baton: str = options.baton
        self.directory: Path = options.directory.resolve()
        self.port: int = options.port
        self.roles = dict(line.split() for line in options.hosts.read_text().splitlines() if line.strip())

    def list_hosts(self, *roles: str) -> list[str]:
        return [host for host, role in self.roles.items() if role in roles]

    def get_index(self, host: str) -> int:
        return self.list_hosts(self.roles[host]).index(host)

    def get_name(self, host: str) -> str:
        return f"{self.roles[host]}-{self.get_index(host) + 1}"

    def get_address(self, host: str, port_offset: int = 0) -> str:
        return f"{host}:{self.port + port_offset}"

    def describe_role_store(self, pair: str) -> dict:
        return {"members": [self.get_address(host) for host in self.list_hosts("store")], "rootPath": f"/baton/{pair}"}

    def describe_addresses(self, host: str) -> dict:
        return {"name": self.get_name(host), "address": self.get_address(host), "httpAddress": self.get_address(host, 1)}

    def write_config(self, name: str, certificate: str, config: dict) -> None:
        (self.directory / f"{name}.yaml").write_text(json.dumps(config | {"tlsDirectory": f"certs/{certificate}"}, indent=1))

    def run_baton(self, *arguments: str) -> None:
        subprocess.run([self.baton, *arguments], cwd=self.directory, check=True)


def configure(deployment: Deployment, options: argparse.Namespace) -> None:
    deployment.directory.mkdir(parents=True)
    grants = {"east": [f"{PAIR}:server"], "west": [f"{PAIR}:server"], "third": [f"{SOURCE}:server", f"{PAIR}:load"],
              "store": [f"{PAIR}:role-store", f"{SOURCE}:role-store"]}
    issues = [["operator", *(f"--grant={pair}:read,write,load,admin" for pair in (PAIR, SOURCE))]]
    issues += [[deployment.get_name(host), f"--host={host}", *(f"--grant={grant}" for grant in grants[deployment.roles[host]])]
               for host in deployment.list_hosts(*grants)]
    deployment.run_baton("certs", "init")
    with ThreadPoolExecutor(os.cpu_count()) as threads:
        list(threads.map(lambda arguments: deployment.run_baton("certs", "issue", *arguments), issues))

    members = [{"id": index + 1, "clientAddress": deployment.get_address(host), "quorumAddress": deployment.get_address(host, 1),
                "electionAddress": deployment.get_address(host, 2)} for index, host in enumerate(deployment.list_hosts("store"))]
    for member in members:
        name = f"store-{member['id']}"
        deployment.write_config(name, name, {"id": member["id"], "members": members})
    for pair, clusters, client_file, partition_count in ((PAIR, CLUSTERS[:2], "client", options.partitions),
                                                         (SOURCE, CLUSTERS[2:], "third", 64)):
        role_store = deployment.describe_role_store(pair)
        servers = []
        for host in deployment.list_hosts(*clusters):
            cluster, name = deployment.roles[host], deployment.get_name(host)
            near_members = {"nearMembers": [role_store["members"][CLUSTERS.index(cluster)]]}
            deployment.write_config(name, name, deployment.describe_addresses(host) | {"roleStore": role_store | near_members})
            servers.append(deployment.describe_addresses(host) | {"cluster": cluster, "zone": f"zone-{deployment.get_index(host) % ZONE_COUNT}"})
        deployment.write_config(pair, "operator", {"name": pair, "active": clusters[0], "partitionCount": partition_count,
                                                   "roleStore": role_store, "servers": servers})
        # A client dials all of a few seeds, but only three of many.
        seeds = [deployment.get_address(host) for host in deployment.list_hosts(*clusters)]
        deployment.write_config(client_file, "operator", {"seeds": seeds})


def run_node(deployment: Deployment, options: argparse.Namespace) -> None:
    name = deployment.get_name(options.host)
    config = json.loads((deployment.directory / f"{name}.yaml").read_text())
    config |= {"dataDirectory": "data", "tlsDirectory": str(deployment.directory / config["tlsDirectory"])}
    options.data.mkdir(parents=True, exist_ok=True)
    config_file = str(options.data.resolve() / "config.yaml")
    is_new = not os.path.exists(config_file)
    Path(config_file).write_text(json.dumps(config))
    is_member = deployment.roles[options.host] == "store"
    if is_member and is_new:
        deployment.run_baton("init", "--role-store", config_file)
    os.execv(deployment.baton, [deployment.baton, "role-store" if is_member else "server", "--config", config_file])


def create_pair(deployment: Deployment, _: argparse.Namespace) -> None:
    for pair in (PAIR, SOURCE):
        deployment.run_baton("init", "--config", f"{pair}.yaml")
    deployment.run_baton("inbound", "create", "to-pair", "--config=third.yaml", "--target-config=client.yaml", "--timeout=3m")


def run_bench(deployment: Deployment, options: argparse.Namespace) -> None:
    role = deployment.roles[options.host]
    worker_count = len(deployment.list_hosts(role))
    scale = len(deployment.list_hosts("east")) * options.percent / 100
    rates = [f"{option}={round(rate * scale) if option in RATE_OPTIONS_BY_ROLE[role] else 0}" for option, rate in RATES_PER_SERVER.items()]
    # The start time names the table, and the loaders have their own.
    start_time = datetime.datetime.fromtimestamp(options.start_at + (role == "loader"), datetime.timezone.utc)
    arguments = ["bench", "--json", f"--config={deployment.directory}/client.yaml", *rates, f"--start-at={start_time:%Y-%m-%dT%H:%M:%SZ}",
                 f"--clients={worker_count * (CLIENTS_PER_HOST if role == 'client' else 1)}", f"--worker-count={worker_count}",
                 f"--worker-index={deployment.get_index(options.host)}", *options.bench_options]
    if role == "client":
        # By default, bench leaves most cores to the servers.
        arguments.append(f"--threads={max(1, os.cpu_count() - 1)}")
        os.environ.setdefault("BATON_JAVA_OPTIONS", CLIENT_JAVA_OPTIONS)
    if role == "client" and options.switchover_every:
        arguments.append(f"--switchover-every={options.switchover_every}")
    os.execv(deployment.baton, [deployment.baton, *arguments])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--baton", type=os.path.abspath, default=shutil.which("baton"), help="bin/baton of an unpacked release")
    parser.add_argument("--hosts", type=Path, required=True)
    parser.add_argument("--directory", type=Path, required=True, help="the configuration, which every machine needs a copy of")
    parser.add_argument("--port", type=int, default=7000, help="the first of three ports on each machine")
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("configure", help="writes the configuration and the certificates")
    command.add_argument("--partitions", type=int, default=1024)
    command.set_defaults(run=configure)
    command = commands.add_parser("node", help="runs the server or role store member of this machine")
    command.add_argument("host")
    command.add_argument("--data", type=Path, required=True)
    command.set_defaults(run=run_node)
    commands.add_parser("create", help="creates the pair, the third cluster and its link").set_defaults(run=create_pair)
    command = commands.add_parser("bench", help="runs the share of this client or loader machine, and prints its JSON result")
    command.add_argument("--start-at", type=int, required=True, help="seconds since 1970, equal on all machines")
    command.add_argument("--percent", type=int, default=100, help="of the full load per server")
    command.add_argument("--switchover-every")
    command.add_argument("host")
    command.add_argument("bench_options", nargs=argparse.REMAINDER)
    command.set_defaults(run=run_bench)
    return parser.parse_args()


if __name__ == "__main__":
    parsed_options = parse_arguments()
    parsed_options.run(Deployment(parsed_options), parsed_options)
