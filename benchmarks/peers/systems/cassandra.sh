# Data center dc1 is 127.0.1.1-3 and dc2 is 127.0.1.4-6, each with 3 replicas.
# Cassandra is faster with separate cores per node. NODE_CPU_LISTS must lie within CPU_LIST.
read -r -a node_cpu_lists <<<"${NODE_CPU_LISTS:-0-2 3-5 6-8 9-10 11-12 13-14}"

write_configuration() {
  local index=$1
  mkdir -p "node$index/triggers"
  printf 'dc=dc%d\nrack=rack1\n' $(((index + 2) / 3)) >"node$index/cassandra-rackdc.properties"
  cp "$SCRIPT_DIRECTORY/systems/logback.xml" "node$index"
  cat "$SCRIPT_DIRECTORY/systems/cassandra.yaml" - >"node$index/cassandra.yaml" <<YAML
initial_token: $((((index - 1) % 3 - 1) * 6148914691236517205 + index))
listen_address: 127.0.1.$index
rpc_address: 127.0.1.$index
YAML
  local stores="keystore: $DATA_DIRECTORY/key.p12, keystore_password: $STORE_PASSWORD, store_type: PKCS12,
    truststore: $DATA_DIRECTORY/trust.p12, truststore_password: $STORE_PASSWORD"
  [[ $TLS == off ]] || cat >>"node$index/cassandra.yaml" <<YAML
server_encryption_options: {internode_encryption: all, optional: false, $stores}
client_encryption_options: {enabled: true, optional: false, $stores}
YAML
}

start_node() {
  local index=$1 package module_options=()
  for package in java.base/{jdk.internal.{misc,ref,util,loader,reflect,math,module},sun.nio.ch} \
    java.base/java.{io,nio,net,math,lang,lang.{ref,reflect,module},util,util.concurrent,util.concurrent.atomic} \
    java.management.rmi/com.sun.jmx.remote.internal.rmi java.rmi/sun.rmi.{registry,server} java.sql/java.sql \
    jdk.management/com.sun.management.internal; do
    module_options+=(--add-opens "$package=ALL-UNNAMED")
  done
  # With a ring delay of 1 s, a simultaneous start fails with "Unable to gossip with any peers".
  LD_PRELOAD=libjemalloc.so.2 taskset --cpu-list "${node_cpu_lists[index - 1]}" "$PEER_JAVA_HOME/bin/java" \
    -Xms4g -Xmx4g -Xmn2g -Xss512k -XX:+UseParallelGC -XX:+UseTransparentHugePages -XX:+PerfDisableSharedMem \
    -XX:MaxDirectMemorySize=3g "${module_options[@]}" -javaagent:"$(echo "$WORK_DIRECTORY"/cassandra/jamm-*.jar)" \
    -Djdk.attach.allowAttachSelf=true -Dio.netty.tryReflectionSetAccessible=true -Djava.net.preferIPv4Stack=true \
    -Dcassandra-foreground=yes -Dcassandra.storagedir="$DATA_DIRECTORY/node$index" -Dcassandra.ring_delay_ms=20000 \
    -Dcassandra.skip_wait_for_gossip_to_settle=0 -Dcassandra.superuser_setup_delay_ms=0 \
    -cp "$DATA_DIRECTORY/node$index:$WORK_DIRECTORY/cassandra/*" org.apache.cassandra.service.CassandraDaemon \
    >"node$index.log" 2>&1 </dev/null &
  echo $! >"node$index.pid"
  disown
}

is_node_ready() {
  grep -qs 'Starting listening for CQL clients' "node$1.log" &&
    (($(grep -o '[0-9.:]* is now UP' "node$1.log" | sort -u | wc -l) >= 5))
}

start_servers() {
  local index
  [[ $TLS == off ]] || create_certificate
  for index in {1..6}; do
    write_configuration "$index"
    start_node "$index"
  done
  for index in {1..6}; do wait_until 120 is_node_ready "$index"; done
}

stop_servers() { signal_servers KILL; }

# Without a lower nice value, hundreds of runnable request threads starve the JIT compiler threads. Requires root.
prioritize_compiler_threads() {
  local pid
  for pid in $(cat node*.pid); do
    grep -ls 'C[12] Compiler' /proc/"$pid"/task/*/comm | cut -d/ -f5 | xargs renice -n -15 -p >/dev/null || true
  done
}

# Sets SCHED_BATCH and a timer slack of 1 ms on every thread, to reduce context switches. Requires root.
# A thread may exit meanwhile, so errors are ignored.
tune_scheduling() {
  local pid task
  for pid in $(cat node*.pid); do
    chrt --all-tasks --batch --pid 0 "$pid" || true
    for task in /proc/"$pid"/task/*; do echo 1000000 >"/proc/${task##*/}/timerslack_ns" || true; done
  done
}

run_workloads() {
  ((EUID != 0)) || prioritize_compiler_threads
  run_driver write 1024 50 0
  ((EUID != 0)) || tune_scheduling
  run_driver write 2048 12 8
  run_driver read 512 16 5
  run_driver read 2048 5 5
  run_driver bulk 1024 4 5
}
