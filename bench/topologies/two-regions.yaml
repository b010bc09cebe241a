# Five voters, and five nodes in a distant region that can replace them.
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
      - {name: east-a, relays: 1, readers: 1}
      - {name: east-b, relays: 1, readers: 1}
      - {name: east-c, readers: 1}
