# C18i. `forget` beside a live launcher waited if a lease place was down, and later freed the batch

**How it showed.** A review of [C18h's fix](C18h-a-refusal-that-waited.md) found it. The batch was freed once the launcher had ended and the place was back. Since [K3n](K3n-leases-at-one-place.md), added places keep leases too, so more clusters could meet it.

**The cause.** The check for a live launcher needed all three places, although one that was up showed the renewals.

**The fix.** If that check has taken half a second, the node also watches each of the three places by itself, and refuses as soon as one shows a new renewal (`has_a_live_launcher`, in `server/src/http/leases.rs`).
A number counts as new only if no place has shown it before, so a place that catches up with another causes no refusal. It still takes all three to show that no launcher lives, so the fix frees no batch that was spared before.

**The tests** are the case `clients:forget-spares-a-launcher-whose-lease-places-are-down`, and those of `SeenRenewals` in the same file as the fix.

**What it cost.** A `forget` that waits for a silent launcher reads the leases a little more often ([C18j](C18j-forget-polled-a-full-disk.md)). By our reading there are two more costs, both only while a lease place is down, when `forget` used to wait:

- It may be refused for a dead launcher, if that one's last write reaches a place just then, and only the place that is down had it before. Repeat the command.
- The cost of C18h's fix now covers lease places too. If an interrupted `forget` has freed outcomes only at homes that are down, and a launcher then begins, a repeat is refused as if nothing had been freed.

If no place that answers gets the renewals, as when all three are down, nothing shows that the launcher lives. `forget` then waits for the places, and decides when they are back.
