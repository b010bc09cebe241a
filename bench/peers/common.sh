# Shared by the scripts in this directory.
# shellcheck shell=bash
set -euo pipefail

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
		sleep 0.2
	done
}

create_data_directory() {
	[[ ! -e $1 ]] || fail "data directory=$1 exists; every run needs a new one"
	mkdir -p "$1"
}
