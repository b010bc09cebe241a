"""Drives redis-py with the line protocol that test/compat/library_test.go describes."""

import sys
from typing import Any

from redis.cluster import ClusterNode, LoadBalancingStrategy, RedisCluster
from redis.exceptions import RedisClusterException, RedisError

TUNED_OPTIONS: dict[str, Any] = {"socket_timeout": 2, "socket_connect_timeout": 2}


def connect_cluster(settings: str, addresses: list[str]) -> RedisCluster:
    nodes = [ClusterNode(host, int(port)) for host, port in (address.split(":") for address in addresses)]
    return RedisCluster(
        startup_nodes=nodes,
        decode_responses=True,
        load_balancing_strategy=LoadBalancingStrategy.ROUND_ROBIN_REPLICAS,
        **(TUNED_OPTIONS if settings == "tuned" else {}),
    )


def serve_requests(cluster: RedisCluster) -> None:
    for line in sys.stdin:
        try:
            reply = cluster.execute_command(*line.split())
            print("+" + " ".join(map(str, reply if isinstance(reply, list) else [reply])), flush=True)
        except (RedisError, RedisClusterException) as error:
            print(f"-{error!r}", flush=True)


if __name__ == "__main__":
    serve_requests(connect_cluster(sys.argv[1], sys.argv[2:]))
