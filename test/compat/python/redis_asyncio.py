"""Drives redis.asyncio with the line protocol that test/compat/library_test.go describes."""

import asyncio
import sys
from typing import Any

from redis.asyncio.cluster import ClusterNode, RedisCluster
from redis.exceptions import RedisClusterException, RedisError
from redis_py import TUNED_OPTIONS, format_reply


async def send_commands(cluster: RedisCluster, batching: str, *commands: str) -> Any:
    if batching == "none":
        return await cluster.execute_command(*commands[0].split())
    pipeline: Any
    async with cluster.pipeline(transaction=batching != "pipeline") as pipeline:
        if batching == "watch":
            await pipeline.watch(commands[0].split()[1])
            pipeline.multi()
        for command in commands:
            pipeline.execute_command(*command.split())
        return await pipeline.execute()


def connect_cluster(settings: str, addresses: list[str]) -> RedisCluster:
    nodes = [ClusterNode(host, int(port)) for host, port in (address.split(":") for address in addresses)]
    return RedisCluster(startup_nodes=nodes, decode_responses=True, **(TUNED_OPTIONS if settings == "tuned" else {}))


async def serve_requests(settings: str, addresses: list[str]) -> None:
    cluster = connect_cluster(settings, addresses)
    while line := await asyncio.to_thread(sys.stdin.readline):
        try:
            print("+" + format_reply(await send_commands(cluster, *line.split(";"))), flush=True)
        except (RedisError, RedisClusterException) as error:
            print(f"-{error!r}: {error}", flush=True)
        except IndexError as error:  # The library keeps a promoted replica's old role, and then knows no primary.
            cluster = connect_cluster(settings, addresses)
            print(f"-{error!r}", flush=True)


if __name__ == "__main__":
    asyncio.run(serve_requests(sys.argv[1], sys.argv[2:]))
