# A page in the back-forward cache kept the cluster's status

- **Found by:** CI, in which `TestSigningInAndOut` failed once under load.
- **Symptom:** After the session had ended, the browser's back button showed the nodes until the next request was refused.
- **Cause:** The page clears itself on `pagehide`, but a poll that was in flight stored and rendered its answer afterwards. With polls back to back, 4 of 72 restored pages had data.
- **Wrong guess:** that Chromium had not cached the page. It restored all 72.
- **Fix:** `pagehide` ends the page's visit, and an answer to a request of an ended visit is dropped.
- **Test:** `TestStatusThatArrivesAfterPageHideIsNotCached` holds an answer until `pagehide`. `TestSigningInAndOut` is unchanged.
- **Cost:** None.
