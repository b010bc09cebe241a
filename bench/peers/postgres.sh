#!/usr/bin/env bash
# Runs one new PostgreSQL node in the foreground, without authentication:
#
#   postgres.sh --prefix DIRECTORY --data DIRECTORY --port PORT [--listen ADDRESS]
#               [--index N --primary HOST:PORT] [--memory-mib 4096] [--wal-mib 768]
#
# Index 0 is the primary. A commit waits for the fsync of two of the standbys 1-4.
source "$(dirname "$0")/../common.sh"
prefix=required data=required port=required listen=127.0.0.1 index=0 primary="" memory_mib=4096 wal_mib=768
parse_options "$@"
base=$(realpath "$prefix")/postgres
bin=$base/bin
# conda-forge's build finds its files only under the path that it was installed at.
installed_base=$(<"$base/installed-at")
[[ -e $installed_base ]] || { mkdir -p "${installed_base%/*}" && ln -sfn "$base" "$installed_base"; }
create_data_directory "$data"
data=$(realpath "$data")
chmod 700 "$data"
unprivileged=()
if ((EUID == 0)); then # PostgreSQL refuses to run as root.
	chown nobody "$data"
	unprivileged=(setpriv --reuid=nobody --regid="$(id -g nobody)" --clear-groups)
fi
cd "$data"

if ((index == 0)); then
	"${unprivileged[@]}" "$bin/initdb" --pgdata "$data" --username bench --auth trust --no-locale --encoding UTF8
	printf 'host %s bench all trust\n' all replication >>pg_hba.conf
else
	connection="host=${primary%:*} port=${primary##*:} user=bench application_name=standby$index"
	wait_until "$bin/pg_isready" --dbname "$connection"
	"${unprivileged[@]}" "$bin/pg_basebackup" --dbname "$connection" --pgdata "$data" --checkpoint fast \
		--write-recovery-conf --create-slot --slot "standby$index"
fi

# A long-running server recycles its WAL segments. Without these, a new one
# would stall commits to fill each segment with zeros.
for ((segment = 1; segment <= wal_mib / 16; segment++)); do
	file=$(printf 'pg_wal/00000001%08X%08X' $((segment / 256)) $((segment % 256)))
	[[ -e $file ]] || "${unprivileged[@]}" dd if=/dev/zero of="$file" bs=16M count=1 oflag=direct conv=fsync status=none
done

exec "${unprivileged[@]}" "$bin/postgres" -D "$data" -p "$port" -h "$listen" -k "" \
	-c max_connections=4100 -c max_wal_senders=16 -c shared_buffers="${memory_mib}MB" -c wal_buffers=64MB \
	-c fsync=on -c synchronous_commit=on -c 'synchronous_standby_names=ANY 2 (standby1, standby2, standby3, standby4)' \
	-c checkpoint_timeout=30min -c max_wal_size=64GB -c min_wal_size="${wal_mib}MB" -c wal_keep_size=1GB -c jit=off
