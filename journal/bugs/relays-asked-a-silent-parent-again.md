# Relays asked their silent parent again

- **Found by:** a tester, which is a model, on release 0.5.0.
- **Symptom:** If both relays of a region were fed through one voter or zone, and that went silent, the region's readers got nothing for 2.7 to 2.9 s.
- **Cause:** After 1 s of silence a relay sent a new request to its planned parent, which was that voter, and waited another second. Its search could then begin in the same zone.
- **Fix:** A relay or reader asks one other node first, and every search asks the zone of a silent parent last within its tier. Once a heartbeat is overdue the node ticks every 50 ms, since a tick counts for at most 100 ms, and late ones stretched the timeout to 1.5 s in the simulator.
- **Test:** `TestRelaysLeaveSharedSilentParentAtOnce`, for a voter and for its zone. On real processes, with a round trip of 140 ms, the readers now wait 1.7 s.
- **Cost:** If only the connection was broken, the node may stream from a substitute until its planned parent has answered. The 1 s of silence remains.
