"""Rounds of one operation and several concurrent faults. Each round begins and ends with a healthy pair."""

import json
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import CLIENTS, CLUSTERS, MEMBERS, SITES, SOURCE, AuditError, read_micros, wait_until

OPERATIONS = ["switchover", "switchover", "faults", "failover", "failover", "erase", "rewind",
              "discard", "overrun", "resize", "restore"]
OUTAGES = ["kill", "pause", "cut", "link"]
FAULTS = ["kill", "kill_several", "terminate", "pause", "pause", "pause_several", "isolate", "isolate", "cut_pair", "cut_client",
          "cut_link", "cut_site", "kill_member", "pause_member", "kill_source", "kill_loader", "pause_loader"]


class Rounds:
    def __init__(self, deployment, record_event, loader):
        self.deployment = deployment
        self.record_event = record_event
        self.loader = loader
        self.random = random.Random(deployment.options.seed)
        self.operations = []
        self.outages = []
        self.busy_names = set()
        self.lock = threading.Lock()
        self.restore_count = 0
        self.restorable_since = read_micros()

    def run_round(self):
        status = self.deployment.wait_until_healthy()
        self.active, self.standby = sorted(CLUSTERS, key=lambda c: status["clusters"][c]["role"] != "Active")
        if not self.operations:
            self.operations = list(self.deployment.options.operations or OPERATIONS)
            self.random.shuffle(self.operations)
        operation = self.operations.pop()
        self.record_event("round", operation=operation, active=self.active, epoch=status["epoch"])
        getattr(self, f"run_{operation}")()

    def run_with_faults(self, task, fault_count, kinds=FAULTS, spread_seconds=4.0):
        with ThreadPoolExecutor(fault_count + 1) as pool:
            futures = [pool.submit(self.inject_fault, self.random.choice(kinds), self.random.uniform(0, spread_seconds),
                                   random.Random(self.random.random())) for _ in range(fault_count)]
            result = task()
            for future in futures:
                future.result()
            return result

    def inject_fault(self, kind, delay_seconds, draws):
        deployment = self.deployment
        cluster = draws.choice([self.active, self.active, self.standby])
        servers = list(deployment.servers[cluster])
        names = draws.sample(servers, draws.randint(2, len(servers)) if kind.endswith("several") else 1)
        if kind.endswith("member"):
            names = [draws.choice(MEMBERS)]
        elif kind == "kill_source":
            names = [SOURCE]
        seconds = draws.choice([0.15, 0.4, 1, 2, 3, 5, 8])
        time.sleep(delay_seconds)
        with self.lock:
            names = [name for name in names if name not in self.busy_names and name in deployment.processes]
            self.busy_names.update(names)
        self.record_event("fault", kind=kind, names=names, seconds=seconds)
        undo = self.apply_fault(kind, names, servers, draws)
        time.sleep(seconds)
        undo()
        with self.lock:
            self.busy_names.difference_update(names)

    def apply_fault(self, kind, names, servers, draws):
        """Returns the function that ends the fault."""
        deployment = self.deployment
        if kind.endswith("loader"):
            self.loader.send_signal(signal.SIGKILL if kind == "kill_loader" else signal.SIGSTOP)
            return lambda: self.loader.send_signal(signal.SIGCONT)
        if kind.startswith("kill") or kind == "terminate":
            deployment.stop_processes(names, signal.SIGTERM if kind == "terminate" else signal.SIGKILL)
            return lambda: self.start_processes(names, draws)
        if kind.startswith("pause"):
            deployment.send_signal(names, signal.SIGSTOP)
            return lambda: deployment.send_signal(names, signal.SIGCONT)
        site = draws.choice(SITES)
        groups = {
            "isolate": [names, draws.choice([servers, deployment.all_servers + MEMBERS])],
            "cut_pair": [names, draws.sample(servers, 2)],
            "cut_client": [[draws.choice(CLIENTS)], draws.sample(servers, 3)],
            "cut_link": [deployment.list_site("east"), deployment.list_site("west")],
            "cut_site": [deployment.list_site(site), deployment.list_site(*set(SITES) - {site})],
        }[kind]
        draws.shuffle(groups)
        return deployment.hold_traffic(*groups, one_way=draws.random() < 0.35)

    def start_processes(self, names, draws):
        for name in names:
            self.deployment.start_process(name, draws.choice(self.deployment.options.launchers))

    def run_faults(self):
        self.run_with_faults(lambda: None, 6, spread_seconds=10)

    def run_switchover(self):
        for target in [self.standby, self.active, self.standby]:
            arguments = self.random.choice([[], ["--now"], ["--now", "--max-pause", "1s"]])
            self.run_with_faults(lambda: self.switch_over(target, arguments), self.random.randint(1, 3), spread_seconds=2.5)

    def switch_over(self, target, arguments):
        output = self.deployment.run_command("switchover", "--to", target, "--timeout", "40s", "--json", *arguments,
                                             exit_statuses=(0, 1, 3))
        result = json.loads(output) if output.strip() else {}
        self.record_event("switchover", **{name: result.get(name) for name in ["outcome", "epoch", "active", "watermark"]})
        if result.get("outcome") == "completed":
            self.active, self.standby = sorted(CLUSTERS, key=lambda cluster: cluster != target)

    def run_failover(self):
        deployment, old, new = self.deployment, self.active, self.standby
        self.outages = self.outages or ["none", *self.random.sample(OUTAGES, len(OUTAGES))]
        outage = self.outages.pop()
        old_site, names = deployment.list_site(old), list(deployment.servers[old])
        undos = [] if outage == "none" else [deployment.hold_traffic(names, deployment.servers[new])]
        if undos and self.random.random() < 0.3:
            # Its drain cannot end, so the failover replaces it.
            deployment.start_command("switchover", "--to", new, "--now", "--max-pause", "2m", config=f"{old}-client")
            self.record_event("fault", kind="stuck_switchover", names=[])
            time.sleep(2)
        time.sleep(self.random.uniform(0.2, 3))
        if outage == "cut":
            undos.append(deployment.hold_traffic(old_site, deployment.list_site(new, "third")))
        elif outage != "link" and outage != "none":
            undos.append(self.apply_fault(outage, names, names, self.random))
        self.active, self.standby = new, old
        self.busy_names.update(names)
        epoch = self.run_with_faults(lambda: self.fail_over(new, outage), 2, ["pause", "kill", "isolate", "cut_client", "pause_loader"], 7)
        self.busy_names.clear()
        time.sleep(self.random.uniform(0, 4))
        self.random.shuffle(undos)
        for undo in undos:
            undo()
            time.sleep(1)
        self.run_with_faults(lambda: self.rejoin_cluster(old), 2)
        deployment.wait_until_healthy()
        self.export_loss(epoch)

    def fail_over(self, target, outage):
        start = read_micros()
        for _ in range(4):
            output = self.deployment.run_command("failover", "--to", target, "--accept-data-loss", "--force", "--json",
                                                 config=f"{target}-client", exit_statuses=(0, 3))
            if '"completed"' in output:
                self.record_event("failover", outage=outage, start=start, end=read_micros(), report=json.loads(output), active=target)
                return json.loads(output)["epoch"]
            self.record_event("retry", command="failover", output=output)
        raise AuditError(f"cluster={target} is not promoted after 4 attempts")

    def export_loss(self, epoch):
        rows_file = self.deployment.directory / f"lost-{epoch}.jsonl"
        output = self.deployment.run_command("loss-report", "--epoch", epoch, "--wait", "2m", "--rows", rows_file, "--json")
        self.record_event("lossReport", report=json.loads(output))

    def rejoin_cluster(self, cluster, *arguments):
        for _ in range(4):
            output = self.deployment.run_command("rejoin", cluster, "--json", *arguments, exit_statuses=(0, 1, 3))
            if '"completed"' in output:
                return
            self.record_event("retry", command="rejoin", output=output)
        raise AuditError(f"cluster={cluster} has not rejoined in 4 attempts")

    def run_rewind(self):
        """Restarts a server of the Active with an old copy of its files."""
        deployment, name = self.deployment, self.random.choice(self.deployment.servers[self.active])
        deployment.stop_processes([name])
        shutil.copytree(deployment.directory / "data" / name, deployment.directory / "old-copy")
        self.start_processes([name], self.random)
        deployment.wait_until_healthy()
        self.record_event("fault", kind="old_disk", names=[name])
        deployment.stop_processes([name])
        deployment.erase_disk(name)
        (deployment.directory / "old-copy").rename(deployment.directory / "data" / name)
        self.start_processes([name], self.random)
        self.run_with_faults(lambda: None, 3, spread_seconds=8)

    def run_erase(self):
        """Restarts a server with an empty disk, and injects faults during the copies."""
        name = self.random.choice(self.deployment.servers[self.random.choice(CLUSTERS)])
        self.record_event("fault", kind="erase", names=[name])
        self.deployment.stop_processes([name])
        self.deployment.erase_disk(name)
        self.start_processes([name], self.random)
        wait_until(f"server={name}", lambda: self.deployment.is_listening(name), 60)

        def interrupt_receiver(kind=self.random.choice(["kill", "pause", None]), draws=random.Random(self.random.random())):
            time.sleep(draws.uniform(1, 4))
            with self.lock:
                is_free = kind and name not in self.busy_names
                if is_free:
                    self.busy_names.add(name)
            if is_free:
                self.record_event("fault", kind=f"{kind}_receiver", names=[name])
                undo = self.apply_fault(kind, [name], [], draws)
                time.sleep(1)
                undo()
                self.busy_names.remove(name)
            self.switch_over(self.standby, ["--now"])

        self.run_with_faults(interrupt_receiver, 2, spread_seconds=6)

    def run_discard(self):
        self.deployment.run_command("offline", self.standby)
        self.run_with_faults(lambda: self.rejoin_cluster(self.standby, "--discard"), 4, spread_seconds=14)

    def run_overrun(self):
        """Lets a server or the Standby fall behind the log's budget, so that it needs an incremental copy."""
        deployment = self.deployment
        name = self.random.choice([self.standby, self.random.choice(deployment.list_servers())])
        self.record_event("fault", kind="overrun", names=[name])
        if name == self.standby:
            deployment.run_command("offline", name)
            deployment.fill_logs()
            self.run_with_faults(lambda: self.rejoin_cluster(name), 3, spread_seconds=6)
        else:
            deployment.stop_processes([name])
            deployment.fill_logs()
            self.start_processes([name], self.random)
            self.run_with_faults(lambda: None, 3, spread_seconds=8)

    def run_resize(self):
        deployment, cluster = self.deployment, self.random.choice(CLUSTERS)
        name = deployment.spares[cluster]
        if name in deployment.servers[cluster]:
            deployment.servers[cluster].remove(name)
            process = deployment.processes.pop(name)
            deployment.helpers.append(process)
            self.run_with_faults(lambda: deployment.run_command("node", "remove", name), 2, ["pause", "isolate", "cut_pair"])
            process.kill()
            process.wait()
            deployment.erase_disk(name)
            self.record_event("fault", kind="remove", names=[name])
            return
        deployment.run_command("node", "add", name, "--cluster", cluster, "--address", deployment.get_address(name), "--http-address",
                               deployment.get_address(name, 1), "--cql-address", deployment.get_cql_address(name))
        self.start_processes([name], self.random)
        deployment.servers[cluster].append(name)
        self.record_event("fault", kind="add", names=[name])
        self.run_with_faults(lambda: None, 4, spread_seconds=12)

    def run_restore(self):
        at_micros = self.random.randint(self.restorable_since, read_micros())
        table = self.random.choice(["items", "items", "events"])
        self.run_with_faults(lambda: self.restore_table(table, at_micros), 3)
        self.deployment.wait_until_healthy()
        self.export_restored_table()

    def restore_table(self, table, at_micros):
        self.restore_count += 1
        at_millis = at_micros // 1000
        at = time.strftime("%FT%T", time.gmtime(at_millis // 1000)) + f".{at_millis % 1000:03}Z"
        arguments = ["restore", table, "--from", self.deployment.directory / "backup", "--at", at, "--as", f"restored{self.restore_count}"]
        try:
            self.deployment.run_command(*arguments)
        except AuditError as error:
            self.record_event("retry", command="restore", output=str(error))
            self.deployment.wait_until_healthy()
            self.deployment.run_command(*arguments)
        self.restored = {"table": table, "atMillis": at_millis}

    def export_restored_table(self):
        name = f"restored{self.restore_count}"
        (self.deployment.directory / f"{name}.jsonl").write_text(self.deployment.run_command("export", name))
        self.record_event("restore", file=f"{name}.jsonl", **self.restored)
