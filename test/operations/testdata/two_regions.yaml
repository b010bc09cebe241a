# The controllers are outside the home region, so the store survives its loss.
zone_round_trip: 1ms
regions:
  - name: home
    zones:
      - {name: home-a, voters: 1}
      - {name: home-b, voters: 1}
      - {name: home-c, voters: 1}
  - name: east
    round_trip: 20ms
    zones:
      - {name: east-a, relays: 1, readers: 1, controllers: 2}
      - {name: east-b, readers: 2, controllers: 1}
