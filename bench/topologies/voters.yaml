# The dev cluster topology that matches the peers: five voters in three zones.
zone_round_trip: 1ms
regions:
  - name: home
    zones:
      - {name: home-a, voters: 2, controllers: 1}
      - {name: home-b, voters: 2, controllers: 1}
      - {name: home-c, voters: 1, controllers: 1}
