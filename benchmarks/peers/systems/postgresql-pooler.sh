# PostgreSQL behind PgBouncer in transaction mode. PgBouncer has one thread, so several processes share its port.
source "$SCRIPT_DIRECTORY/systems/postgresql.sh"
POOLER_COUNT=4
# PgBouncer before 1.21 cannot keep a named prepared statement across transactions.
PREPARE_THRESHOLD=0
if printf '%s\n' 'PgBouncer 1.21' "$(/usr/sbin/pgbouncer --version | sed -n 1p)" | sort --version-sort --check=quiet; then
  PREPARE_THRESHOLD=1
fi
DRIVER_OPTIONS+=(-Dpeers.port=26433 -Dpeers.prepareThreshold=$PREPARE_THRESHOLD)

# write_pooler_configuration POOLER_INDEX PRIMARY_INDEX
write_pooler_configuration() {
  cat >"pooler$1.ini" <<CONFIGURATION
[databases]
postgres = host=127.0.1.$2 port=26432 user=peers
[pgbouncer]
listen_addr = 127.0.1.1
listen_port = 26433
so_reuseport = 1
unix_socket_dir = $DATA_DIRECTORY/pooler$1
auth_type = any
admin_users = peers
pool_mode = transaction
default_pool_size = $((256 / POOLER_COUNT))
max_client_conn = 5000
ignore_startup_parameters = extra_float_digits
log_connections = 0
log_disconnections = 0
CONFIGURATION
  ((PREPARE_THRESHOLD == 0)) || echo 'max_prepared_statements = 100' >>"pooler$1.ini"
  [[ $TLS == off ]] || cat >>"pooler$1.ini" <<CONFIGURATION
client_tls_sslmode = require
client_tls_key_file = $DATA_DIRECTORY/tls.key
client_tls_cert_file = $DATA_DIRECTORY/tls.crt
server_tls_sslmode = require
CONFIGURATION
}

# run_pooler_command COMMAND: runs it on all poolers at once.
run_pooler_command() {
  seq "$POOLER_COUNT" | xargs --max-procs=0 -I INDEX \
    "$BINARY_DIRECTORY/psql" -XAtq -h "$DATA_DIRECTORY/poolerINDEX" -p 26433 -U peers -d pgbouncer -c "$1" >/dev/null
}

start_servers() {
  local index
  start_nodes
  ulimit -Sn "$(ulimit -Hn)"
  for index in $(seq "$POOLER_COUNT"); do
    "${AS_OWNER[@]}" mkdir "pooler$index"
    write_pooler_configuration "$index" 1
    "${AS_OWNER[@]}" /usr/sbin/pgbouncer "pooler$index.ini" >"pooler$index.log" 2>&1 </dev/null &
    echo $! >"pooler$index.pid"
    disown
  done
  wait_until 20 run_pooler_command 'SHOW VERSION' 2>>pooler-start.log
}

# PgBouncer 1.18 has no handler for SIGQUIT, which a background process ignores.
stop_servers() {
  kill $(cat pooler*.pid) || true
  signal_servers QUIT
}

run_workloads() {
  run_driver write 4000 5 8
  run_driver read 512 4 4
}
