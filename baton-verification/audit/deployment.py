"""A pair, a source cluster and a role store as processes on loopback, behind the proxies of Network.java."""

import base64
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time
import urllib.request

CLUSTERS = ["east", "west"]
SITES = CLUSTERS + ["third"]
MEMBERS = [f"{site}-store" for site in SITES]
CLIENTS = [f"{site}-client" for site in CLUSTERS]
SOURCE = "third-1"
ONE_WAY_DELAY_MILLIS = 20
SMALL_JVM = "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -Xms64m"


class AuditError(Exception):
    """A step has failed or timed out, so the run cannot continue."""


def get_site(name):
    return name.split("-")[0]


def read_micros():
    return time.time_ns() // 1000


def wait_until(description, is_done, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not (result := is_done()):
        if time.monotonic() > deadline:
            raise AuditError(f"timed out after timeout_seconds={timeout_seconds}, waiting for {description}")
        time.sleep(0.3)
    return result


class Deployment:
    def __init__(self, options, java_command):
        self.options = options
        self.directory = options.directory
        self.java_command = java_command
        self.launcher = options.launchers[-1]
        self.servers = {c: [f"{c}-{i + 1}" for i in range(options.server_count)] for c in CLUSTERS}
        self.spares = {c: f"{c}-{options.server_count + 1}" for c in CLUSTERS}
        self.all_servers = self.list_servers() + list(self.spares.values()) + [SOURCE]
        self.processes = {}
        self.helpers = []
        self.holds = []
        self.lock = threading.Lock()
        ports = iter(range(options.base_port, options.base_port + 1000))
        self.cql_port = next(ports)
        self.ports = {name: [next(ports), next(ports), next(ports)] for name in self.all_servers + MEMBERS}
        self.routes = []
        for source in self.all_servers + CLIENTS:
            targets = [t for t in self.all_servers + MEMBERS if t not in (source, SOURCE)]
            self.routes += [(source, target, next(ports), self.ports[target][0]) for target in targets]
        for source in MEMBERS:
            self.routes += [(source, t, next(ports), port) for t in MEMBERS if t != source for port in self.ports[t][1:]]
        self.tls = {"tlsDirectory": str(self.directory / "certs/node")} if options.tls else {}
        self.ssl_context = None

    def list_servers(self):
        return self.servers["east"] + self.servers["west"]

    def get_address(self, name, index=0):
        return f"127.0.0.1:{self.ports[name][index]}"

    def get_cql_address(self, name):
        return f"127.0.0.{self.all_servers.index(name) + 1}:{self.cql_port}"

    def get_url(self, name):
        return f"{'https' if self.tls else 'http'}://{self.get_address(name, 1)}"

    def build_address_map(self, name):
        return {f"127.0.0.1:{port}": f"127.0.0.1:{proxy}" for source, _, proxy, port in self.routes if source == name}

    def build_client(self, name):
        seeds = [SOURCE] if name == "source" else self.list_servers()
        return {"seeds": [self.get_address(s) for s in seeds], "addressMap": self.build_address_map(name)}

    def build_role_store(self, name):
        return {"members": [self.get_address(m) for m in MEMBERS], "rootPath": "/source" if name == SOURCE else "/pair"}

    def write_config(self, name, content):
        path = self.directory / f"{name}.yaml"
        source_tls = {"tlsDirectory": f"certs/{SOURCE}"} if self.tls and name == SOURCE else {}
        path.write_text(json.dumps(content | self.tls | source_tls))
        return path

    def write_server_config(self, name, with_cql):
        role_store = self.build_role_store(name) | {"nearMembers": [self.get_address(f"{get_site(name)}-store")]}
        cql = {"cqlAddress": self.get_cql_address(name)} if with_cql else {}
        self.write_config(name, cql | {
            "name": name, "address": self.get_address(name), "httpAddress": self.get_address(name, 1),
            "dataDirectory": f"data/{name}", "roleStore": role_store, "addressMap": self.build_address_map(name),
            "snapshotBytesPerSecond": 1 << 20, "logBudgetBytes": 100 << 20})

    def create(self, launcher, with_cql):
        """Starts a new deployment with the release of launcher."""
        self.launcher = launcher
        (self.directory / "logs").mkdir()
        if self.tls:
            self.create_certificates()
        routes_file = self.directory / "routes"
        routes_file.write_text("".join(
            f"{s} {t} {proxy} {port} {0 if get_site(s) == get_site(t) else ONE_WAY_DELAY_MILLIS}\n"
            for s, t, proxy, port in self.routes))
        self.network = self.start_helper("Network", routes_file)
        self.network.stdout.readline()
        members = [{"id": i + 1, "clientAddress": self.get_address(m), "quorumAddress": self.get_address(m, 1),
                    "electionAddress": self.get_address(m, 2)} for i, m in enumerate(MEMBERS)]
        for i, name in enumerate(MEMBERS):
            config = self.write_config(name, {"id": i + 1, "members": members, "dataDirectory": f"data/{name}",
                                              "addressMap": self.build_address_map(name)})
            self.run_command("init", "--role-store", config, config=None)
            self.start_process(name, launcher)
        for name in ["direct", "source"] + CLIENTS:
            self.write_config(name, self.build_client(name))
        for name in self.all_servers:
            self.write_server_config(name, with_cql)
        for pair, names, partition_count in [("pair", self.list_servers(), 8), ("depot", [SOURCE], 2)]:
            servers = [{"name": n, "cluster": get_site(n), "address": self.get_address(n), "httpAddress": self.get_address(n, 1)}
                       | ({"cqlAddress": self.get_cql_address(n)} if with_cql else {}) for n in names]
            config = self.write_config(pair, {"name": pair, "active": get_site(names[0]), "partitionCount": partition_count,
                                              "roleStore": self.build_role_store(names[0]), "servers": servers})
            self.run_command("init", "--config", config, config=None)
        for name in self.list_servers() + [SOURCE]:
            self.start_process(name, launcher)
        self.wait_until_healthy()

    def create_certificates(self):
        certs = self.directory / "certs"
        hosts = ",".join(f"127.0.0.{i + 1}" for i in range(len(self.all_servers)))
        self.run_command("certs", "init", "--dir", certs, config=None)
        self.run_command("certs", "issue", "node", "--dir", certs, "--host", hosts, "--grant", "pair:server,role-store",
                         "--grant", "depot:read,write,admin,role-store", config=None)
        self.run_command("certs", "issue", SOURCE, "--dir", certs, "--host", hosts, "--grant", "depot:server", "--grant", "pair:load", config=None)
        self.ssl_context = ssl.create_default_context(cafile=certs / "node/ca.crt")
        self.ssl_context.load_cert_chain(certs / "node/tls.crt", certs / "node/tls.key")

    def open_log(self, name):
        return open(self.directory / "logs" / f"{name}.log", "a")

    def start_helper(self, main_class, argument):
        with self.open_log(main_class) as log:
            process = subprocess.Popen([*self.java_command, f"audit.{main_class}", argument], text=True, bufsize=1,
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
        self.helpers.append(process)
        return process

    def start_process(self, name, launcher):
        environment = os.environ | {"BATON_JAVA_OPTIONS": f"{SMALL_JVM} -Xmx384m -Dbatondb.memoryBytes={1 << 30}"}
        with self.open_log(name) as log:
            print(f"audit: starting {launcher}", file=log, flush=True)
            command = [launcher, "role-store" if name in MEMBERS else "server", "--config", self.directory / f"{name}.yaml"]
            self.processes[name] = subprocess.Popen(command, env=environment, stdout=log, stderr=log)

    def send_signal(self, names, signal_number):
        for name in names:
            if name in self.processes:
                self.processes[name].send_signal(signal_number)

    def stop_processes(self, names, signal_number=signal.SIGKILL):
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.send_signal(signal_number)
            process.send_signal(signal.SIGCONT)
        for process in processes:
            process.wait()

    def erase_disk(self, name):
        shutil.rmtree(self.directory / "data" / name)

    def hold_traffic(self, senders, receivers, one_way=False):
        """Holds the bytes between two groups, and returns a function that releases them."""
        directions = {f"{s}>{r}" for s in senders for r in receivers}
        directions |= set() if one_way else {f"{r}>{s}" for s in senders for r in receivers}
        self.update_holds(lambda: self.holds.append(directions))
        return lambda: self.update_holds(lambda: self.holds.remove(directions))

    def update_holds(self, change):
        with self.lock:
            change()
            print(" ".join(set().union(*self.holds)), file=self.network.stdin)

    def list_site(self, *sites):
        return [name for name in self.all_servers + MEMBERS + CLIENTS if get_site(name) in sites]

    def start_command(self, *arguments, config="direct"):
        command = [self.launcher, *map(str, arguments)] + ([f"--config={self.directory / config}.yaml"] if config else [])
        with self.open_log("commands") as log:
            print(f"audit: {time.strftime('%T')} {' '.join(command[1:])}", file=log, flush=True)
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True,
                                       env=os.environ | {"BATON_JAVA_OPTIONS": SMALL_JVM + " -Xmx512m"})
        self.helpers.append(process)
        return process

    def run_command(self, *arguments, config="direct", exit_statuses=(0,)):
        process = self.start_command(*arguments, config=config)
        try:
            output = process.communicate(timeout=300)[0]
        except subprocess.TimeoutExpired as error:
            raise AuditError(f"command={arguments} has timed out") from error
        if process.returncode not in exit_statuses:
            raise AuditError(f"command={arguments} has exit_status={process.returncode}: {output[:1000]}")
        return output

    def fill_logs(self):
        """Overwrites 64 rows until each server has logged more than its budget. Their last values are small."""
        path = self.directory / "filler.jsonl"
        if not path.exists():
            self.run_command("table", "create", "filler", "--columns", "k:bigint,v:blob", "--partition-key", "k")
            with open(path, "w") as file:
                for i in range(6400):
                    print(json.dumps({"k": i % 64, "v": base64.b64encode(os.urandom(50_000 if i < 6336 else 1)).decode()}), file=file)
        self.run_command("load", "filler", path, "--standby-timeout", "10s", "--rate", 300)

    def send_request(self, name, path, method="GET", body=None, content_type="application/json"):
        request = urllib.request.Request(self.get_url(name) + path, body and body.encode(), method=method,
                                         headers={"Content-Type": content_type} if body else {})
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.ssl_context))
        with opener.open(request, timeout=5 if method == "GET" else 30) as response:
            return json.load(response)

    def read_status(self, name):
        try:
            return self.send_request(name, "/v1/status")
        except OSError:
            return None

    def is_listening(self, name):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.ports[name][0])) == 0

    def require_running(self):
        for name, process in list(self.processes.items()):
            if process.poll() is not None:
                raise AuditError(f"process={name} has ended by itself with exit_status={process.returncode}")

    def wait_until_healthy(self):
        """Waits until every replica is a voter and has caught up, and returns the status."""
        def find_healthy_status():
            self.require_running()
            status = self.read_status(self.servers["east"][0])
            (self.directory / "status.json").write_text(json.dumps(status))
            if not status or not status["writable"] or status["switchoverBlockers"] or status.get("transition"):
                return None
            for cluster in status["clusters"].values():
                if not all(s["reachable"] and s.get("ready", True) for s in cluster["servers"]):
                    return None
                if any(len(p.get("voterIds", "abc")) < 3 or not set(p.get("voterIds", [])) <= set(p.get("caughtUpIds", []))
                       for p in cluster["partitions"]):
                    return None
            return status if all(map(self.is_listening, list(self.processes))) else None

        wait_until("a healthy pair", find_healthy_status, 240)
        time.sleep(1)
        return wait_until("a healthy pair", find_healthy_status, 240)

    def close(self):
        self.stop_processes(list(self.processes))
        for process in self.helpers:
            process.kill()
