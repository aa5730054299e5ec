#!/usr/bin/env bash
# Usage: [TLS=on] run-round.sh batondb[-cql|-switchover]|cassandra|postgresql[-pipeline|-pooler|-switchover]
# Starts six replicas of one system, measures writes, look-ups and bulk load, and stops them. The servers and the
# client share the cores in CPU_LIST (default 0-15). The data and logs of a failed round stay in WORK_DIRECTORY.
source "$(dirname "$0")/common.sh"

SYSTEM=${1:-}
[[ $SYSTEM =~ ^(batondb(-cql|-switchover)?|cassandra|postgresql(-pipeline|-pooler|-switchover)?)$ ]] ||
  { echo "system=$SYSTEM must be batondb[-cql|-switchover], cassandra or postgresql[-pipeline|-pooler|-switchover]" >&2; exit 2; }
taskset --cpu-list --pid "${CPU_LIST:-0-15}" $$ >/dev/null
DATA_DIRECTORY=$(mktemp --directory "$WORK_DIRECTORY/$SYSTEM-round.XXXXXX")
cd "$DATA_DIRECTORY"

# Defines start_servers, run_workloads and stop_servers.
source "$SCRIPT_DIRECTORY/systems/$SYSTEM.sh"

trap 'stop_servers; echo "the round failed; its logs are in $DATA_DIRECTORY" >&2' EXIT
start_servers
run_workloads
stop_servers
trap - EXIT
rm -rf "$DATA_DIRECTORY"
