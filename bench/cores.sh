#!/usr/bin/env bash
# Measures the processor time of five voters that emulate neither links nor disks. delayproxy gives each
# pair of them a round trip of 1 ms, and they get the dev cluster's GOMAXPROCS.
# Install delayproxy with: go -C bench install ./delayproxy
#
#   cores.sh --data DIRECTORY [--binary cascade] [--proxy delayproxy] [--base-port 7000] [--settings 'KEY=VALUE ...']
#            [--node-cores LIST] [--client-cores LIST] [-- flags of cascade bench]
source "$(dirname "$0")/common.sh"
data=required binary=cascade proxy=delayproxy base_port=7000 settings='' node_cores=$all_cores client_cores=$all_cores
parse_options "$@"
create_data_directory "$data"
clean_up_on_exit TERM

cluster_file=$data/cluster/cluster.yaml
"$binary" dev --prepare --dir "$data/cluster" --base-port "$base_port" --topology "$(dirname "$0")/topologies/voters.yaml" \
	--memory-budget 4GiB --log-retention 64GiB
read -ra setting_list <<<"$settings"
write_settings "$data/cluster" "${setting_list[@]}"

# The store's members listen on their own addresses, since no supervisor forwards their requests.
sed -i '/^      listen:/d' "$cluster_file"
# The proxy takes each node's peer address, and the node listens on the same port of 127.0.0.2.
mapfile -t routes < <(sed -En 's/^    peer: 127.0.0.1(:.*)/127.0.0.1\1=127.0.0.2\1/p' "$cluster_file")
sed -Ei 's/^    peer: 127.0.0.1(:.*)/    peer: {address: "127.0.0.1\1", listen: "127.0.0.2\1"}/' "$cluster_file"
start_process proxy "$client_cores" "$proxy" "${routes[@]}"
for id in c1 c2 c3; do
	start_process "$id" "$client_cores" "$binary" controller --config "$cluster_file" --id "$id"
done
for id in s0-voter{1..5}; do
	GOMAXPROCS=${GOMAXPROCS:-8} start_process "$id" "$node_cores" "$binary" node --config "$cluster_file" --id "$id"
done
wait_until "$binary" bootstrap --dir "$data/cluster"
taskset -c "$client_cores" "$binary" bench --dir "$data/cluster" --rate 40000 "${extra_arguments[@]}"
