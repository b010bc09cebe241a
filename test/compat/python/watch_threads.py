"""Runs conditional transactions on the threads of one RedisCluster until its input ends, and prints their outcomes as JSON.

Each counter has a copy that is written with it and never watched. A transaction
whose read of the copy differs from its earlier read of the counter has passed its WATCH.
"""

import json
import random
import sys
import threading
import time
from collections import Counter
from typing import Any

from redis.cluster import ClusterNode, RedisCluster
from redis.exceptions import RedisClusterException, RedisError, WatchError

THREAD_COUNT = 16
COUNTER_COUNT = 4
MAX_DELAY_S = 0.02
SHAPES = ["one_watch", "two_watches", "many_keys", "other_key", "two_watches_other_key", "no_watch"]


def run_transaction(cluster: RedisCluster, shape: str, index: int, generator: random.Random) -> str:
    counter, copy = f"{{a}}counter{index}", f"{{a}}copy{index}"
    pipeline: Any
    with cluster.pipeline(transaction=True) as pipeline:
        if shape == "no_watch":
            pipeline.set("{a}unwatched", generator.getrandbits(64)).execute()
            return "committed"
        pipeline.watch(*(f"{{a}}unused{number}" for number in range(70 if shape == "many_keys" else 0)), counter)
        value = int(pipeline.get(counter) or 0)
        time.sleep(generator.uniform(0, MAX_DELAY_S))
        if shape.startswith("two_watches"):
            pipeline.watch("{a}limit")
        pipeline.multi()
        pipeline.get(copy)
        if shape.endswith("other_key"):
            pipeline.set("{a}result", generator.getrandbits(64))
        else:
            pipeline.set(counter, value + 1).set(copy, value + 1)
        return "committed" if int(pipeline.execute()[0] or 0) == value else "passed_watch"


def run_thread(cluster: RedisCluster, generator: random.Random, outcomes: Counter[str], is_stopped: threading.Event) -> None:
    while not is_stopped.is_set():
        shape, index, outcome = generator.choice(SHAPES), generator.randrange(COUNTER_COUNT), "aborted"
        while outcome == "aborted" and not is_stopped.is_set():
            try:
                outcome = run_transaction(cluster, shape, index, generator)
            except WatchError:
                outcome = "aborted"
            except (RedisError, RedisClusterException, AttributeError):  # The library raises the last for a removed node.
                outcome = "failed"
            outcomes[f"{shape} {outcome}"] += 1
            time.sleep(generator.choice([0, MAX_DELAY_S]))


def run_threads(seed: int, addresses: list[str]) -> None:
    nodes = [ClusterNode(host, int(port)) for host, port in (address.split(":") for address in addresses)]
    cluster, is_stopped = RedisCluster(startup_nodes=nodes), threading.Event()
    outcomes: list[Counter[str]] = [Counter() for _ in range(THREAD_COUNT)]
    threads = [
        threading.Thread(target=run_thread, args=(cluster, random.Random(f"{seed} {index}"), outcomes[index], is_stopped))
        for index in range(THREAD_COUNT)
    ]
    for thread in threads:
        thread.start()
    sys.stdin.read()
    is_stopped.set()
    for thread in threads:
        thread.join()
    print(json.dumps(sum(outcomes, Counter[str]()), sort_keys=True))


if __name__ == "__main__":
    run_threads(int(sys.argv[1]), sys.argv[2:])
