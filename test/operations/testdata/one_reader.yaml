# The smallest shard with a distant node.
zone_round_trip: 1ms
regions:
  - name: home
    zones:
      - {name: home-a, voters: 1, controllers: 1}
      - {name: home-b, voters: 1, controllers: 1}
      - {name: home-c, voters: 1, controllers: 1}
  - name: east
    round_trip: 20ms
    zones:
      - {name: east-a, readers: 1}
