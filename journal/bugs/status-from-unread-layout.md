# A controller without the store described a layout that it had never read

**Found by** the manual, which admitted that it overstates what a shard survives, and a tester, which is a model. After a replacement and a restart of all controllers, it showed "blocked: the shard has no working primary" beside that primary.

**Cause.** It took the members from its cluster file, which has no drains, pauses or replacements.

**Fix.** Without the store, and without the layout that the nodes follow, tolerance is unknown and no replacement is listed. Replacements are described with the primary that the voters report.

**Tests.** `TestToleranceAndReplacementsAreUnknownWithoutTheCurrentLayout`. `TestStatusFollowsVotersWithoutStore` required a count from such a controller, and now requires `unknown`.

**Cost.** The gauges of tolerance are NaN on that controller.
