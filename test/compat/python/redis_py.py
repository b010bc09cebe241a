"""Drives redis-py with the line protocol that test/compat/library_test.go describes."""

import sys
import time
from typing import Any

from redis.cluster import ClusterNode, LoadBalancingStrategy, RedisCluster
from redis.exceptions import RedisClusterException, RedisError, WatchError

WATCH_DURATION_S = 0.005
TUNED_OPTIONS: dict[str, Any] = {"socket_timeout": 2, "socket_connect_timeout": 2}


def connect_cluster(settings: str, addresses: list[str]) -> RedisCluster:
    nodes = [ClusterNode(host, int(port)) for host, port in (address.split(":") for address in addresses)]
    return RedisCluster(
        startup_nodes=nodes,
        decode_responses=True,
        load_balancing_strategy=None if settings == "primary" else LoadBalancingStrategy.ROUND_ROBIN_REPLICAS,
        **(TUNED_OPTIONS if settings == "tuned" else {}),
    )


def increment_watched(cluster: RedisCluster, key: str) -> Any:
    pipeline: Any
    with cluster.pipeline(transaction=True) as pipeline:
        pipeline.watch(key)
        value = int(pipeline.get(key)) + 1
        time.sleep(WATCH_DURATION_S)
        pipeline.multi()
        pipeline.set(key, value)
        try:
            pipeline.execute()
        except WatchError:
            return "aborted"
        return value


def send_commands(cluster: RedisCluster, batching: str, *commands: str) -> Any:
    if batching == "watch":
        return increment_watched(cluster, commands[0].split()[1])
    if batching == "none":
        return cluster.execute_command(*commands[0].split())
    with cluster.pipeline(transaction=batching == "transaction") as pipeline:
        for command in commands:
            pipeline.execute_command(*command.split())
        return pipeline.execute()


def format_reply(reply: Any) -> str:
    return " ".join(map(format_reply, reply)) if isinstance(reply, list) else str(reply)


def serve_requests(cluster: RedisCluster) -> None:
    for line in sys.stdin:
        try:
            print("+" + format_reply(send_commands(cluster, *line.split(";"))), flush=True)
        except (RedisError, RedisClusterException) as error:
            print(f"-{error!r}: {error}", flush=True)


if __name__ == "__main__":
    serve_requests(connect_cluster(sys.argv[1], sys.argv[2:]))
