#!/usr/bin/env bash
# Runs a cluster with spare hosts on separate machines, for splits and for payments between many shards:
#
#   growth.sh --hosts LIST --dir DIRECTORY [--binary cascade] [--shards 64] [--voters 3] [--groups 2] [--spare-nodes 48] [-- KEY=VALUE...]
#   growth.sh --hosts LIST --dir DIRECTORY [--binary cascade] --host HOST --subnet PREFIX
#
# The first form prepares DIRECTORY with the given settings. Copy it to every machine, and run the second form there as root.
# Then run cascade bootstrap, bench and split-shard with --dir DIRECTORY on a further machine.
# LIST is comma-separated: three controllers, --groups groups of --voters machines, which take the shards in turn,
# and then any number of spare hosts with --spare-nodes nodes each.
source "$(dirname "$0")/common.sh"
hosts=required dir=required binary=cascade shards=64 voters=3 groups=2 spare_nodes=48 host='' subnet=''
parse_options "$@"
IFS=, read -ra machines <<<"$hosts"
controllers=("${machines[@]:0:3}") machines=("${machines[@]:3}") zones=(home-a home-b home-c home-a home-b)
((${#machines[@]} >= groups * voters)) || fail "--hosts has ${#machines[@]} machines after the controllers, expected at least $((groups * voters))"

print_cluster_file() {
	local index location
	printf 'cluster_id: growth\nshard_count: %d\nsettings:\n' "$shards"
	print_controllers "${controllers[@]}"
	echo hosts:
	for index in "${!machines[@]}"; do
		location="host: ${machines[index]}, region: home, zone: ${zones[index % voters]}"
		((index != groups * voters)) || echo spare_hosts:
		if ((index < groups * voters)); then
			echo "  - {$location, role: voter, shards: [$(seq -s, $((index / voters)) "$groups" $((shards - 1)))]}"
		else
			echo "  - {$location, replica_count: $spare_nodes}"
		fi
	done
}

if [[ -n $host ]]; then
	exec "$binary" bench --dir "$dir" --host "$host" --subnet "$subnet" --real-disks --seed 1 --start "$(date -u +%FT%TZ)"
fi
create_data_directory "$dir"
print_cluster_file >"$dir/cluster.yaml"
write_settings "$dir" "${extra_arguments[@]}"
"$binary" init --dir "$dir" >/dev/null
