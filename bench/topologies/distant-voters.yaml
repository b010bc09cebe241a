# Voters 2/2/1 in three regions, for --rule region_majority.
zone_round_trip: 1ms
regions:
  - name: home
    zones:
      - {name: home-a, voters: 1, controllers: 1}
      - {name: home-b, voters: 1}
  - name: east
    round_trip: 70ms
    loss_percent: 0.1
    zones:
      - {name: east-a, voters: 1, controllers: 1}
      - {name: east-b, voters: 1}
  - name: west
    round_trip: 70ms
    loss_percent: 0.1
    zones:
      - {name: west-a, voters: 1, controllers: 1}
