# Shared by the scripts in this directory and in peers/.
# shellcheck shell=bash
set -euo pipefail

# shellcheck disable=SC2034 # The default of the callers' --*-cores options.
all_cores=$(awk '/Cpus_allowed_list/ {print $2}' /proc/self/status)
pids=()

fail() {
	echo "$(basename "$0"): $*" >&2
	exit 1
}

# parse_options sets the variable some_name for each "--some-name VALUE". The
# caller declares its options by assigning their defaults; "required" marks one
# without a default. The arguments after "--" are left in extra_arguments.
parse_options() {
	local name
	while (($#)) && [[ $1 != -- ]]; do
		name=${1#--}
		name=${name//-/_}
		[[ $1 == --* && $name =~ ^[a-z_]+$ && -v $name && $# -ge 2 ]] ||
			fail "option=$1 is unknown or has no value; see the comment at the top of $0"
		printf -v "$name" %s "$2"
		shift 2
	done
	# shellcheck disable=SC2034 # The caller reads it.
	extra_arguments=("${@:2}")
	for name in $(compgen -v); do
		[[ ${!name-} != required ]] || fail "option --${name//_/-} is required"
	done
}

# wait_until repeats a command until it succeeds, for at most 120 s.
wait_until() {
	local deadline=$((SECONDS + 120))
	until "$@" >/dev/null 2>&1; do
		((SECONDS < deadline)) || fail "timeout waiting for: $*"
		sleep 0.1
	done
}

create_data_directory() {
	[[ ! -e $1 ]] || fail "data directory=$1 exists; every run needs a new one"
	mkdir -p "$1"
}

# start_process NAME CORES COMMAND... logs to $data and appends the id to pids.
start_process() {
	taskset -c "$2" "${@:3}" >"${data:?}/$1.log" 2>&1 &
	pids+=($!)
}

# call_during_load COMMAND... copies the output of cascade bench or peerbench. 10 s after
# the line that announces the load, it calls COMMAND with that line as a further argument.
call_during_load() {
	local line
	while read -r line; do
		echo "$line"
		if [[ $line =~ load\ starts|loaded\ [0-9]+\ keys ]]; then
			sleep 10 # A Cascade process counts as starved for its first 10 s, and then waits longer for a primary.
			"$@" "$line"
		fi
	done
}

# write_settings DIRECTORY KEY=VALUE... sets each key in the directory's cluster file.
write_settings() {
	local setting
	for setting in "${@:2}"; do
		sed -i -e "/^  ${setting%%=*}:/d" -e "s/^settings:/&\n  ${setting/=/: }/" "$1/cluster.yaml"
	done
}

# print_controllers HOST HOST HOST prints a cluster file's controllers, one in each zone.
print_controllers() {
	local zones=(home-a home-b home-c) index=0 machine
	echo controllers:
	for machine; do
		echo "  - {id: c$((index + 1)), host: $machine, region: home, zone: ${zones[index]},"
		echo "     admin: {address: '$machine:10000', listen: '0.0.0.0:10000'},"
		echo "     store_client: {address: '$machine:10001', listen: '0.0.0.0:10001'},"
		echo "     store_peer: {address: '$machine:10002', listen: '0.0.0.0:10002'}}"
		index=$((index + 1))
	done
}

# start_gateway BINARY DIRECTORY NODE_ADDRESS runs a gateway until the script exits, and adds its address to extra_arguments.
start_gateway() {
	"$1" gateway --address "$3" --listen 127.0.0.1:0 \
		--ca-file "$2/tls/ca.crt" --user-password-file "$2/passwords/application" 2>"$2/gateway.log" &
	pids+=($!)
	trap 'kill "${pids[@]}"' EXIT
	wait_until grep -q serving "$2/gateway.log"
	extra_arguments+=(--gateway "$(sed -n 's/.*msg=serving address=//p' "$2/gateway.log")")
}

# clean_up_on_exit SIGNAL makes the script stop the processes in pids when it
# exits, and remove $data unless it failed.
clean_up_on_exit() {
	# shellcheck disable=SC2064 # The signal is fixed now.
	trap "clean_up $1" EXIT
	trap 'exit 1' INT TERM
}

clean_up() {
	local status=$?
	{ kill "-$1" "${pids[@]}" || true; wait; } 2>/dev/null
	if ((status == 0)); then rm -rf "$data"; else echo "logs are in $data" >&2; fi
}
