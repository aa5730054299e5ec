#!/usr/bin/env bash
# Installs Cassandra and PostgreSQL into WORK_DIRECTORY, and builds the driver and BatonDB. Requires mvn and micromamba.
source "$(dirname "$0")/common.sh"

# copy_dependencies POM_FILE DIRECTORY_NAME [GOAL]
copy_dependencies() {
  JAVA_HOME=$PEER_JAVA_HOME mvn --batch-mode --quiet --file "$SCRIPT_DIRECTORY/$1" "${@:3}" \
    org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies \
    -DincludeScope=runtime -DoutputDirectory="$WORK_DIRECTORY/$2"
}

copy_dependencies pom.xml driver compile
copy_dependencies cassandra-server.xml cassandra
[[ -x $WORK_DIRECTORY/postgresql/bin/postgres ]] ||
  micromamba create --yes --quiet --prefix "$WORK_DIRECTORY/postgresql" --channel conda-forge postgresql=18.6
"$BATON" --help >/dev/null
