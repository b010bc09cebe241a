# Hosts that withhold processors
