# PostgreSQL in libpq's pipeline mode, which JDBC lacks. Each row is a transaction with its own acknowledgement.
source "$SCRIPT_DIRECTORY/systems/postgresql.sh"

# write_pipeline_script DEPTH: the rows have the driver's size, and 5% of them go to 100 hot parcels.
write_pipeline_script() {
  local index
  echo '\startpipeline'
  for index in $(seq "$1"); do
    ((index == 1)) || echo '\syncpipeline'
    cat <<SCRIPT
\\set parcel 100000000000000000 + CASE WHEN random(1, 100) <= 5 THEN random(1, 100) ELSE random(1, 800000000000000000) END
\\set micros random(0, 9000000000000000)
INSERT INTO scans VALUES (:parcel, timestamp 'epoch' + :micros * interval '1 microsecond', 'FACILITY-1000',
  'IN_TRANSIT', 'SCANNER-100000', 40.5, -70.5, '$(openssl rand -hex 60)');
SCRIPT
  done
  echo '\endpipeline'
}

# run_pgbench CONNECTION_COUNT SECONDS
run_pgbench() {
  # Creates or empties the table, and waits for the standbys.
  run_driver write 1 0 0
  "$BINARY_DIRECTORY/pgbench" -h 127.0.1.1 -p 26432 -U peers --no-vacuum --protocol=prepared --file=pipeline.sql \
    --jobs=4 --client="$1" --time="$2" postgres >pgbench.log
}

# measure_pipeline CONNECTION_COUNT DEPTH
measure_pipeline() {
  write_pipeline_script "$2" >pipeline.sql
  run_pgbench "$1" 3
  run_pgbench "$1" 8
  awk -v label="write/$1-connections/$(($1 * $2))" -v depth="$2" -v row_count="$(run_query 1 'SELECT count(*) FROM scans')" '
    /actually processed/ { missing_count = $NF * depth - row_count }
    /^latency average/ { latency = $4 }
    /^tps/ { rate = $3 * depth }
    END {
      printf "postgresql-pipeline %s per_s=%.0f mean_pipeline_ms=%.1f mismatches=%d\n", label, rate, latency, missing_count
      exit missing_count != 0
    }' pgbench.log
}

run_workloads() {
  measure_pipeline 64 32
  measure_pipeline 256 32
  measure_pipeline 512 16
}
