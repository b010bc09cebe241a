#!/usr/bin/env bash
# Runs one new Valkey node in the foreground, without authentication:
#
#   valkey.sh --prefix DIRECTORY --data DIRECTORY --port PORT [--listen ADDRESS]
#             [--index N --primary HOST:PORT] [--failure-timeout-ms MS]
#
# Index 0 is the primary and 1-4 are its replicas. --failure-timeout-ms turns on
# cluster mode, with a bus on PORT+1. It also needs nodes 5 and 6: primaries
# with one unused slot each, because only primaries vote.
source "$(dirname "$0")/../common.sh"
prefix=required data=required port=required listen=127.0.0.1 index=0 primary="" failure_timeout_ms=""
parse_options "$@"
bin=$prefix/valkey/bin
create_data_directory "$data"

call_self() { "$bin/valkey-cli" -e -h "${listen/0.0.0.0/127.0.0.1}" -p "$port" "$@"; }
call_primary() { "$bin/valkey-cli" -e -h "${primary%:*}" -p "${primary##*:}" "$@"; }

join_cluster() {
	wait_until call_self ping
	case $index in
	0) call_self cluster addslotsrange 2 16383 && return ;;
	5 | 6) call_self cluster addslots $((index - 5)) ;;
	esac
	wait_until call_primary ping
	call_self cluster meet "$(getent ahostsv4 "${primary%:*}" | awk '{print $1; exit}')" "${primary##*:}" $((${primary##*:} + 1))
	((index > 4)) || wait_until call_self cluster replicate "$(call_primary cluster myid)"
}

role=()
if [[ $failure_timeout_ms ]]; then
	role=(--cluster-enabled yes --cluster-port $((port + 1)) --cluster-node-timeout "$failure_timeout_ms"
		--cluster-allow-replica-migration no --cluster-replica-validity-factor 0)
	join_cluster &
elif ((index > 0)); then
	role=(--replicaof "${primary%:*}" "${primary##*:}")
fi
((index > 0)) || role+=(--io-threads 4)

# A high hz makes short WAIT timeouts precise, which peerbench relies on.
exec "$bin/valkey-server" --dir "$data" --port "$port" --bind "$listen" --protected-mode no "${role[@]}" \
	--appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0 --save "" --hz 500 \
	--repl-diskless-sync-delay 0 --repl-backlog-size 256mb --client-output-buffer-limit replica 0 0 0
