# `status` said that no node answers, while two did (TO3)

- **Found by:** an independent tester (a model).
- **How it showed:** With two nodes up and the rest silent, `status` and `console` exited 1.
- **Cause:** The roll call waited for a third answer for longer than those commands wait.
- **Fix:** It settles for two after a second, or after 0.2 s if all who answered last time have answered again.
- **Test:** `rights:two-answers-are-enough`.
- **Cost:** Two removed machines that vouch for each other are believed after 1 s instead of 5 s.
