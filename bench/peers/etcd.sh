#!/usr/bin/env bash
# Runs one new etcd member in the foreground, without authentication:
#
#   etcd.sh --prefix DIRECTORY --data DIRECTORY --index N --members HOST:PORT,...
#           [--listen ADDRESS] [--failure-timeout-ms 1000]
#
# --members lists every member's client address; peers connect to PORT+1.
source "$(dirname "$0")/../common.sh"
prefix=required data=required index=required members=required listen=127.0.0.1 failure_timeout_ms=1000
parse_options "$@"
create_data_directory "$data"
IFS=, read -ra addresses <<<"$members"
cluster=""
for member in "${!addresses[@]}"; do
	cluster+=",member$member=http://${addresses[member]%:*}:$((${addresses[member]##*:} + 1))"
done
host=${addresses[index]%:*} port=${addresses[index]##*:}

exec "$prefix/etcd/bin/etcd" --name "member$index" --data-dir "$data" --initial-cluster "${cluster#,}" \
	--listen-client-urls "http://$listen:$port" --advertise-client-urls "http://$host:$port" \
	--listen-peer-urls "http://$listen:$((port + 1))" --initial-advertise-peer-urls "http://$host:$((port + 1))" \
	--election-timeout "$failure_timeout_ms" --heartbeat-interval $((failure_timeout_ms / 10)) --log-level warn
