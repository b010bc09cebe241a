#!/usr/bin/env bash
# Runs a scenario of cascade bench on shards that share five machines, as in production:
#
#   production.sh --hosts LIST --dir DIRECTORY [--binary cascade] [--server-binary BINARY] [--shards 4] [-- KEY=VALUE...]
#   production.sh --hosts LIST --dir DIRECTORY [--binary cascade] [--server-binary BINARY] [--shards 4]
#                 --host HOST --subnet PREFIX [--gateway true] -- SCENARIO --seed N --start TIME [other flags]
#
# The first form prepares DIRECTORY with the given settings. Copy it to every machine, and run the second
# form there as root. LIST is comma-separated: five machines with a voter of each shard, three controllers,
# one machine with the relays and one with the readers in region east, one for the backup, and then the
# application machines, which take the shards in turn. The flags, --rate among them, apply to each of those.
# --server-binary is the build under test, if it is another one.
source "$(dirname "$0")/common.sh"
hosts=required dir=required binary=cascade server_binary='' host='' subnet='' gateway=true shards=4
parse_options "$@"
server_binary=${server_binary:-$binary}
IFS=, read -ra machines <<<"$hosts"
applications=("${machines[@]:11}")
((${#applications[@]} >= shards)) || fail "--hosts has ${#machines[@]} machines, expected at least $((11 + shards))"

prepare_directory() {
	local zones=(a b c a b) layout=() index
	for index in {0..4}; do layout+=(--voter "home/home-${zones[index]}/${machines[index]}"); done
	for index in {0..2}; do layout+=(--controller "home/home-${zones[index]}/${machines[5 + index]}"); done
	"$server_binary" init --dir "$dir" --by-host --shards "$shards" "${layout[@]}" \
		--relay "east/east-a/${machines[8]}" --reader "east/east-b/${machines[9]}" >/dev/null
	write_settings "$dir" "${extra_arguments[@]}"
}

# generate_load INDEX runs on the application machine INDEX.
generate_load() {
	local shard=$(($1 % shards))
	(($1 == shard)) || extra_arguments+=(--passive)
	wait_until "$server_binary" bootstrap --dir "$dir" --id production
	wait_until "$server_binary" verify "$shard" --dir "$dir"
	if [[ $gateway == true ]]; then
		start_gateway "$server_binary" "$dir" "${machines[0]}:7000"
		extra_arguments=(--library go-redis "${extra_arguments[@]}")
	fi
	"$binary" bench --dir "$dir" --shards "$shard" "${extra_arguments[@]}"
}

run_backup() {
	wait_until "$server_binary" verify --dir "$dir"
	exec "$server_binary" backup --dir "$dir" --to "$dir/backup" --follow
}

for index in "${!applications[@]}"; do
	if [[ ${applications[index]} == "$host" ]]; then
		generate_load "$index"
		exit
	fi
done
case $host in
'') prepare_directory ;;
"${machines[10]}") run_backup ;;
*) exec "$binary" bench --dir "$dir" --host "$host" --subnet "$subnet" --binary "$server_binary" --real-disks "${extra_arguments[@]}" ;;
esac
