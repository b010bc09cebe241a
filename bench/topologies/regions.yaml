# The full topology with one reader per region, which one disk can hold at peak load.
zone_round_trip: 1ms
regions:
  - name: home
    zones:
      - {name: home-a, voters: 2, controllers: 1}
      - {name: home-b, voters: 2, controllers: 1}
      - {name: home-c, voters: 1, controllers: 1}
  - name: east
    round_trip: 70ms
    loss_percent: 0.1
    zones:
      - {name: east-a, relays: 2, readers: 1}
  - name: west
    round_trip: 140ms
    loss_percent: 0.1
    zones:
      - {name: west-a, relays: 2, readers: 1}
