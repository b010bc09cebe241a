"""For each line of input, prints the results of the first redirected pipeline. See test/compat/knownissues_test.go."""

import sys
import time
import uuid
from typing import Any

from redis.cluster import RedisCluster
from redis.connection import Connection
from redis.exceptions import ConnectionError as RedisConnectionError


class FailingConnection(Connection):
    """Stands for a primary that crashes before the first command of a redirected pipeline, and is replaced before the second."""

    is_down = True

    def send_packed_command(self, command: Any, check_health: bool = True) -> None:
        text = b"".join(command)
        if b"second-" in text and b"first-" not in text:
            FailingConnection.is_down = False
        elif b"first-" in text and b"second-" not in text and FailingConnection.is_down:
            raise RedisConnectionError("the primary has crashed")
        super().send_packed_command(command, check_health)


def increment_twice(cluster: RedisCluster) -> list[int]:
    with cluster.pipeline() as pipeline:
        for name in ("first", "second"):
            pipeline.execute_command(*f"FCALL atomic 1 key {int(time.time() * 1000)} {name}-{uuid.uuid4()} DO 4 HINCRBY key count 1".split())
        return [reply[2][0] for reply in pipeline.execute()]


if __name__ == "__main__":
    cluster = RedisCluster.from_url(f"redis://{sys.argv[1]}", connection_class=FailingConnection)
    print("connected", flush=True)
    for _ in sys.stdin:
        while FailingConnection.is_down:
            first, second = increment_twice(cluster)
        print("ordered" if first < second else "reordered", flush=True)
