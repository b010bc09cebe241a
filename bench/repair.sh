#!/usr/bin/env bash
# Times the rebuild of empty nodes on a new dev cluster with TLS, under load:
#
#   repair.sh --data DIRECTORY [--binary cascade] [--experiment copy] [--payments 5000000] [--bandwidth 200MiB]
#             [--rate 40000] [--percent 66] [--base-port 7000] [--payment-ids any] [--seconds 30] [--fill-rate 100000]
#
#   copy         one voter
#   donor-death  one voter, whose donor is killed when that percentage of the files has arrived
#   relay        one relay of the full topology's region east
#   region       all 12 nodes of that region
source "$(dirname "$0")/common.sh"
data=required binary=cascade experiment=copy payments=5000000 bandwidth=200MiB rate=40000 percent=66 base_port=7000 payment_ids=any seconds=30
fill_rate=100000
parse_options "$@"
create_data_directory "$data"
clean_up_on_exit TERM

call_cascade() { "$binary" "$@" --dir "$data"; }
# get_log_field NODE MESSAGE FIELD prints the field of each such line.
get_log_field() { grep "$2" "$data/logs/$1.log" | grep -oE " $3=[^ ]*" | cut -d= -f2; }
count_current() { for node in "${nodes[@]}"; do curl -skf "https://${admin_addresses[$node]}/readyz"; done | wc -l; }
is_current() { (($(count_current) == ${#nodes[@]})); }
has_staged() { (($(du -sk "$data/data/${nodes[0]}/staging/storage" | cut -f1) * 1024 >= $1)); }

zone_list='{name: a, voters: 2, controllers: 1}, {name: b, voters: 2}, {name: c, voters: 1}' nodes=(s0-voter5)
printf 'regions:\n- {name: home, zones: [%s]}\n' "$zone_list" >"$data/topology.yaml"
if [[ $experiment == relay || $experiment == region ]]; then
	zone_list='{name: east-a, relays: 1, readers: 5}, {name: east-b, relays: 1, readers: 5}' nodes=(s0-relay1)
	[[ $experiment == relay ]] || nodes=(s0-relay{1,2} s0-reader{1..10})
	echo "- {name: east, round_trip: 70ms, loss_percent: 0.1, zones: [$zone_list]}" >>"$data/topology.yaml"
fi
call_cascade dev --prepare --secure --topology "$data/topology.yaml" --base-port "$base_port" --memory-budget 1GiB --log-retention 16MiB
write_settings "$data" catch_up_bandwidth="$bandwidth" payment_ids="$payment_ids"
start_process dev "$all_cores" "$binary" dev --dir "$data"
wait_until grep -q ready "$data/dev.log"
declare -A admin_addresses
while read -r node address; do admin_addresses[$node]=$address; done < <(
	call_cascade status --json | tr -d '",' | awk '$1 == "id:" { node = $2 } $1 == "admin_address:" { print node, $2 }'
)

load=(bench --token-reads 0 --check-interval 1000 --accounts 100000)
call_cascade "${load[@]}" --rate "$fill_rate" --duration $((payments / fill_rate))s >"$data/fill.log" 2>&1
call_cascade dev fault kill "$(IFS=, && echo "${nodes[*]}")" >/dev/null
for node in "${nodes[@]}"; do rm -r "${data:?}/data/$node"; done
call_cascade "${load[@]}" --rate "$rate" --duration "${seconds}s" >"$data/load.log" 2>&1 &
load_pid=$!
wait_until grep -qs ' 5 s:' "$data/load.log"

started_at=$EPOCHREALTIME
call_cascade dev fault start all >/dev/null
if [[ $experiment == donor-death ]]; then
	wait_until grep -q 'snapshot started' "$data/logs/${nodes[0]}.log"
	wait_until has_staged $(($(get_log_field "${nodes[0]}" 'snapshot started' size) * percent / 100))
	for node in "${!admin_addresses[@]}"; do
		[[ $(get_log_field "${nodes[0]}" 'snapshot started' donor | head -1) != *"${admin_addresses[$node]}" ]] || donor=$node
	done
	call_cascade dev fault kill "$donor" >/dev/null
fi
wait_until is_current
awk "BEGIN { printf \"$experiment: current after %.1f s\n\", $EPOCHREALTIME - $started_at }"
for node in "${nodes[@]}"; do
	grep -E 'snapshot (started|interrupted|received)' "$data/logs/$node.log" | grep -oE '(msg="[^"]*"|T[0-9:.]{12}| (size|received_size|duration)=[^ ]*)' | xargs echo "$node:"
done
call_cascade dev fault start all >/dev/null
wait "$load_pid" || fail "the load failed: $(tail -3 "$data/load.log")"
grep ^offered "$data/load.log"
wait_until call_cascade verify
