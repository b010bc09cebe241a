# One voter in each zone, for runs in which five would not fit the disk.
zone_round_trip: 1ms
regions:
  - name: home
    zones:
      - {name: home-a, voters: 1, controllers: 1}
      - {name: home-b, voters: 1, controllers: 1}
      - {name: home-c, voters: 1, controllers: 1}
