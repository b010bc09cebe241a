"""For each line of input, prints the round trips of the first redirected pipeline. See test/compat/knownissues_test.go."""

import sys
from typing import Any

from redis.cluster import RedisCluster
from redis.connection import Connection

COMMAND_COUNT = 20


class CountingConnection(Connection):
    round_trip_count = 0

    def send_packed_command(self, command: Any, check_health: bool = True) -> None:
        if b"INCRBY" in b"".join(command):
            CountingConnection.round_trip_count += 1
        super().send_packed_command(command, check_health)


def count_round_trips(cluster: RedisCluster) -> int:
    CountingConnection.round_trip_count = 0
    with cluster.pipeline() as pipeline:
        for index in range(COMMAND_COUNT):
            pipeline.incrby(f"counter{index}", 1)
        pipeline.execute(raise_on_error=False)
    return CountingConnection.round_trip_count


if __name__ == "__main__":
    cluster = RedisCluster.from_url(f"redis://{sys.argv[1]}", connection_class=CountingConnection)
    print("connected", flush=True)
    for _ in sys.stdin:
        former_port = cluster.get_primaries()[0].port
        while cluster.get_primaries()[0].port == former_port:
            round_trip_count = count_round_trips(cluster)
        print(round_trip_count, flush=True)
