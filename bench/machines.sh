#!/usr/bin/env bash
# Runs a scenario of cascade bench on a shard of 29 nodes, spread over 17 machines:
#
#   machines.sh --hosts LIST --dir DIRECTORY [--binary cascade] [--server-binary BINARY]
#   machines.sh --hosts LIST --dir DIRECTORY [--binary cascade] [--server-binary BINARY]
#               --host HOST --subnet PREFIX [--gateway false] -- SCENARIO --seed N --start TIME [other flags]
#
# The first form prepares DIRECTORY. Copy it to every machine, and run the second form there as root.
# LIST is comma-separated: the load generator, five voters, three controllers, four machines in
# region east and four in region west. --server-binary is the build under test, if it is another one.
source "$(dirname "$0")/common.sh"
hosts=required dir=required binary=cascade server_binary='' host='' subnet='' gateway=false
parse_options "$@"
server_binary=${server_binary:-$binary}
IFS=, read -ra machines <<<"$hosts"
((${#machines[@]} == 17)) || fail "--hosts has ${#machines[@]} machines, expected 17"

prepare_directory() {
	local zones=(a b c a b) regions=(east west) layout=() index machine
	for index in {0..4}; do layout+=(--voter "home/home-${zones[index]}/${machines[1 + index]}"); done
	for index in {0..2}; do layout+=(--controller "home/home-${zones[index]}/${machines[6 + index]}"); done
	for index in {0..7}; do
		machine=${regions[index / 4]}/${regions[index / 4]}-${zones[index % 2]}/${machines[9 + index]}
		if ((index % 4 < 2)); then layout+=(--relay "$machine"); else layout+=(--reader "$machine"); fi
		layout+=(--reader "$machine,$machine")
	done
	"$server_binary" init --dir "$dir" "${layout[@]}" >/dev/null
	# Three nodes share a disk.
	write_settings "$dir" log_retention=1GiB
}

generate_load() {
	wait_until "$server_binary" bootstrap --dir "$dir"
	[[ $gateway != true ]] || start_gateway "$server_binary" "$dir" "${machines[1]}:7000"
	"$binary" bench --dir "$dir" "${extra_arguments[@]}"
}

case $host in
'') prepare_directory ;;
"${machines[0]}") generate_load ;;
*) exec "$binary" bench --dir "$dir" --host "$host" --subnet "$subnet" --binary "$server_binary" "${extra_arguments[@]}" ;;
esac
