regions:
  - name: home
    zones:
      - {name: home-a, voters: 1, controllers: 1}
      - {name: home-b, voters: 1, controllers: 1}
      - {name: home-c, voters: 1, controllers: 1}
  - name: east
    round_trip: 4ms
    zones:
      - {name: east-a, relays: 1}
      - {name: east-b, readers: 1}
      - {name: east-c, readers: 1}
