# `set-rule` accepted a rule that the voters could not meet

**Found** by a tester, which is a model, on release 0.5.0. While two of three voters restarted, `set-rule 0 cross_region` was accepted with all voters in one region. They then never elected, and status did not name the rule.

**Cause.** During an outage it was enough that a forced failover could meet the rule, by promoting other nodes.

**Fix.** The layout's voters, working or not, must also meet it. `force-failover --rule` covers the other case. Status names such a rule, if 0.5.0 has stored one.

**Test.** `TestRuleThatVotersCannotMeetIsRefusedInOutage`.

**Cost.** None.
