#!/usr/bin/env bash
# Runs one new replica of a TigerBeetle cluster of five in the foreground:
#
#   tigerbeetle.sh --binary PATH --data DIRECTORY --index N --members IP:PORT,... [--cache 4GiB]
#
# --members lists every replica's address, and this one listens on its own. It takes about 2.5 GiB of
# memory more than --cache, and needs io_uring and a file system with direct I/O.
source "$(dirname "$0")/../common.sh"
# shellcheck disable=SC2034 # run.sh passes --prefix to every start script.
binary=required data=required index=required members=required cache=4GiB prefix=''
parse_options "$@"
create_data_directory "$data"

"$binary" format --cluster=1 --replica="$index" --replica-count=5 "$data/data.tigerbeetle"
exec "$binary" start --addresses="$members" --cache-grid="$cache" "$data/data.tigerbeetle"
