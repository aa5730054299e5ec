# A scripted switchover from node1 to node4 without loss, while PgBouncer holds the writes.
source "$SCRIPT_DIRECTORY/systems/postgresql-pooler.sh"

has_result() { [[ $(run_query "$1" "$2") == t ]]; }

switch_over() {
  local index pid checkpoint_position POLL_SECONDS=0.005
  pid=$(<node1.pid)
  for index in $(seq "$POOLER_COUNT"); do write_pooler_configuration "$index" 4; done
  # The second checkpoint is short, and so leaves little for the one of the shutdown.
  run_query 1 CHECKPOINT
  run_query 1 CHECKPOINT
  run_pooler_command PAUSE
  # A fast shutdown ends once the standbys have the whole log.
  kill -INT "$pid"
  run_pooler_command RELOAD
  wait_until 60 has_exited "$pid"
  rm node1.pid
  checkpoint_position=$(LC_ALL=C "$BINARY_DIRECTORY/pg_controldata" node1 | sed -n 's/^Latest checkpoint location: *//p')
  wait_until 60 has_result 4 "SELECT pg_last_wal_replay_lsn() > '$checkpoint_position'"
  # The function's own wait polls only every 100 ms.
  has_result 4 'SELECT pg_promote(wait => false)'
  wait_until 60 has_result 4 'SELECT NOT pg_is_in_recovery()'
  run_pooler_command RESUME
}

run_workloads() {
  run_java SwitchoverProbe "${SWITCHOVER_RATE:-5000}" 30 &
  local probe_pid=$!
  sleep 15
  switch_over
  ! has_exited "$probe_pid" || { echo "the probe ended before the switchover" >&2; return 1; }
  wait "$probe_pid"
}
