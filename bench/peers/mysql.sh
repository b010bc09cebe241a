#!/usr/bin/env bash
# Runs one new MySQL node in the foreground, without authentication:
#
#   mysql.sh --prefix DIRECTORY --data DIRECTORY --port PORT [--listen ADDRESS]
#            [--index N --primary HOST:PORT] [--memory-mib 4096]
#
# Index 0 is the primary. A commit waits for two semi-synchronous replicas. They
# acknowledge before their fsync (the default sync_relay_log), which favours MySQL.
source "$(dirname "$0")/../common.sh"
prefix=required data=required port=required listen=127.0.0.1 index=0 primary="" memory_mib=4096
parse_options "$@"
base=$(realpath "$prefix")/mysql
create_data_directory "$data"
data=$(realpath "$data")
mysqld=("$base/bin/mysqld" --no-defaults --user="$(id -un)" --basedir="$base" --datadir="$data/mysql"
	--plugin-dir="$base/lib/plugin" --lc-messages-dir="$base/share/mysql" --innodb-redo-log-capacity=512M)
"${mysqld[@]}" --initialize-insecure

echo "SET sql_log_bin = 0; CREATE USER bench; GRANT ALL ON *.* TO bench;" >"$data/init.sql"
if ((index == 0)); then
	# The timeout is the maximum: the primary never falls back to asynchronous commit.
	role=(--plugin-load-add=semisync_source.so --rpl-semi-sync-source-enabled=ON
		--rpl-semi-sync-source-wait-for-replica-count=2 --rpl-semi-sync-source-timeout=4294967295)
else
	role=(--plugin-load-add=semisync_replica.so --rpl-semi-sync-replica-enabled=ON --replica-parallel-workers=64)
	cat >>"$data/init.sql" <<-SQL
		CHANGE REPLICATION SOURCE TO SOURCE_HOST = '${primary%:*}', SOURCE_PORT = ${primary##*:}, SOURCE_USER = 'bench',
			SOURCE_AUTO_POSITION = 1, SOURCE_CONNECT_RETRY = 1, SOURCE_RETRY_COUNT = 600, SOURCE_SSL = 0;
		START REPLICA;
	SQL
fi

exec "${mysqld[@]}" "${role[@]}" --init-file="$data/init.sql" --port="$port" --bind-address="$listen" \
	--socket="$data/socket" --mysqlx=OFF --skip-name-resolve --max-connections=4100 --performance-schema=OFF \
	--server-id=$((index + 1)) --gtid-mode=ON --enforce-gtid-consistency=ON --binlog-row-image=MINIMAL \
	--sync-binlog=1 --innodb-flush-log-at-trx-commit=1 --innodb-buffer-pool-size="${memory_mib}M" \
	--transaction-isolation=READ-COMMITTED --innodb-deadlock-detect=OFF
