# The controllers are lost with the home region, and east has a standby.
zone_round_trip: 1ms
regions:
  - name: home
    zones:
      - {name: home-a, voters: 1, controllers: 1}
      - {name: home-b, voters: 1}
      - {name: home-c, voters: 1}
  - name: east
    round_trip: 20ms
    zones:
      - {name: east-a, relays: 1, readers: 1, standby_controllers: 1}
      - {name: east-b, readers: 2}
  - name: west
    round_trip: 30ms
    zones:
      - {name: west-a, relays: 1}
