# Bugs

"Open" says how a bug stood when its entry was written. [The table of open bugs](../../docs/internals/open-bugs.md) lists those that are open now.

Each entry says how a bug showed, who found it, what caused it, how it was fixed, which test shows it, and what the fix cost. [The cases](../../tests/cases/README.md) use the same numbers.
[Entry 111](../decisions/111-checking-the-promises.md) records the checks of the promises under load.

| bug | what happened |
|---|---|
| [C2](C2-launch-before-its-lease.md) | `results --wait` exited 0 with outcomes missing when a few idle nodes were dead. |
| [C2b](C2b-results-over-http-1-0.md) | Over HTTP/1.0, results that broke off looked complete. |
| [C3](C3-load-over-a-slow-link.md) | `table load` never ended over a slow link. |
| [C4](C4-slow-bodies.md) | An owner could stop all writes with 21 slow connections, even after its token was revoked. |
| [C5](C5-small-requests-take-gigabytes.md) | Small requests took gigabytes of a node's memory (also L10). |
| [C5b](C5b-long-lists.md) | A few requests with long lists of tiny items killed a node. |
| [C6](C6-strangers.md) | Anybody could shut out every client, or stop a node, with no token (also D12). |
| [C6b](C6b-strangers-at-both-ports.md) | Under a low limit on files, strangers at both of a node's ports could still take all of them. |
| [C7](C7-run-forgets-first.md) | `waypoint run` forgot its batch before it had shown the outcome. |
| [C8](C8-python-leaves-out-files.md) | The Python client left out files that the program imports. |
| [C8b](C8b-python-misses-the-search-path.md) | From Python, a program that adds a directory to `sys.path` ran without the module that is there. |
| [C8c](C8c-resource-paths.md) | A package's data file was not found if its path had `.`, `..` or a doubled slash. |
| [C8d](C8d-odd-files.md) | Some programs still meant one thing under `waypoint launch`, and another under the Python client or CPython. |
| [C8e](C8e-a-top-level-that-never-ends.md) | With a large budget, a top level that never ended could stop every node from building programs. |
| [C8g](C8g-large-builds.md) | The Python client was refused for a top level that `waypoint launch` runs. |
| [C8h](C8h-large-builds-differed-and-took-too-much.md) | A node gave a module that only a function imports the default budget, and let an owner's builds take most of its host. |
| [C8f](C8f-an-extended-package-path.md) | A module in a directory that a package had added to its `__path__` passed for missing. |
| [C11](C11-token-in-clear-text.md) | On loopback, the token went in clear text to whoever listened on a node's port. |
| [C12](C12-data-readable-by-all.md) | Every user of the machine could read a node's data. |
| [C13](C13-python-retries-for-ever.md) | The Python client retried for ever on a slow top level, and on a body that was too large. |
| [C14](C14-stranger-at-an-address.md) | A stranger at a dead node's address failed every command. |
| [C16](C16-sessions-expire-in-a-pause.md) | Pausing one node left a write's fate unknown, if others were writing too. |
| [C16b](C16b-large-answers-ended-sessions.md) | Sessions with large answers expired within a second (C16c, a repeat of such a write, is open). |
| [C17](C17-dump-and-load.md) | A table that the cluster had accepted could not be dumped, or its dump could not be loaded (also L11, D11). |
| [C17b](C17b-dumps-keep-old-rows.md) | Dumps kept up to 64 old copies of a table in a leader's memory. |
| [C17c](C17c-a-load-that-meets-a-retired-place.md) | A load that met a retired place dropped earlier rows, and named no line. |
| [C17d](C17d-a-load-after-the-main-thread.md) | `Client.load` on another thread loaded nothing once the main thread had ended. |
| [C18](C18-refused-forget-frees.md) | A `forget` that was refused as `still_running` could have freed outcomes. |
| [C18b](C18b-launch-into-a-half-forgotten-batch.md) | A launch could get into a batch whose `forget` had been interrupted, and its outcome could never be read. |
| [C18c](C18c-checks-from-before-a-pause.md) | A node that woke from a pause forgot a batch, or gave up a place, on the strength of checks that no longer held. |
| [C18d](C18d-forget-beside-a-paused-launcher.md) | `forget` succeeded beside a launcher that was paused for 4 s. |
| [C18e](C18e-a-launcher-that-began-during-forget.md) | `forget` succeeded beside a launcher that began while it waited for a place. |
| [C18f](C18f-a-refusal-after-an-unanswered-forget.md) | `forget` reported a refusal while an earlier try could still take effect. |
| [C18g](C18g-a-refusal-after-forget-had-begun.md) | `forget` was refused for a launcher, after an earlier try had freed outcomes. |
| [C18h](C18h-a-refusal-that-waited.md) | With a place down, `forget` beside a live launcher waited, and later freed the batch. |
| [C18i](C18i-forget-waits-for-a-lease-place.md) | `forget` beside a live launcher waited if a lease place was down, and later freed the batch. |
| [C18j](C18j-forget-polled-a-full-disk.md) | A `forget` that waited for one lease place used up the room on the full disks of another. |
| [C19](C19-revocation-never-confirmed.md) | After a node was removed, no revocation was ever confirmed. |
| [C19b](C19b-incomplete-answers-succeeded.md) | `batches`, `stuck`, `inspect` and `token revoke` exited 0 with an incomplete answer. |
| [C19c](C19c-a-woken-leader-showed-the-past.md) | After a pause, a node answered `batches`, `stuck` and `inspect` from the past. |
| [C19d](C19d-a-cut-off-leader-showed-the-past.md) | `batches`, `stuck` and `inspect` showed the past of a leader that had been cut off, and exited 0. |
| [C19e](C19e-polling-filled-a-disk.md) | Looking at a cluster whose disks were nearly full took it down. |
| [C19f](C19f-a-short-disk-and-a-deposed-leader.md) | Beside a disk that was nearly full, a deposed leader showed its past. |
| [C19g](C19g-reads-take-the-last-room.md) | On disks that other programs have filled, reads use up the room that `forget` needs. |
| [C19h](C19h-the-console-kept-old-failures.md) | The console went on listing a forgotten batch's failures, and left out as many new ones. |
| [C20](C20-a-new-operators-token.md) | Changing the operator's token failed an owner's running `launch`, and its writes (C20b). |
| [C20c](C20c-healthy-while-the-token-is-replaced.md) | `status --wait-healthy` failed at random while the operator's token was being replaced. |
| [C20d](C20d-waits-with-a-token-that-is-refused.md) | With a wrong token and a node gone, `status --wait-healthy` never ended, and `status --wait` failed at random during a change of the token. |
| [C20e](C20e-a-minute-from-the-first-refusal.md) | A long wait for health failed when the only node with the new token restarted. |
| [C21](C21-forked-runs-shared-an-id.md) | In the Python fixture, a forked process got the result of another's run. |
| [C21b](C21b-the-client-drew-from-its-callers-generator.md) | The Python client drew from its caller's `random`, so repeating a seeded script started more agents. |
| [C22](C22-a-refusal-that-nobody-was-told-of.md) | `launch` said nothing of a refused id until its input ended, so a producer that waited for an answer hung. |
| [C23](C23-the-console-changed-results.md) | The console showed a result of `1.0` as `1`, and reordered keys. |
| [D1](D1-a-failed-sync-and-the-page-cache.md) | After a failed sync the node trusted the page cache, and the next reboot lost its log. |
| [D1b](D1b-a-torn-frame-hid-an-unsynced-one.md) | A start could trust a frame that it had not synced, and a power cut then lost it. |
| [D2](D2-memory-at-a-start.md) | A node needed several times more memory to start than to run. |
| [D3](D3-full-of-its-own-data.md) | A cluster that filled its own disks was stuck for good. |
| [D3b](D3b-garbage-behind-a-checkpoint.md) | On a disk that another program had filled, one large checkpoint kept the log from freeing anything. |
| [D3c](D3c-a-full-place-seemed-silent.md) | A write to a place whose disks were full was told that the place had not answered. |
| [D3d](D3d-a-cancel-fills-the-disks.md) | Large agents could fill small disks completely, and a cancel then took their places down. |
| [D3e](D3e-a-second-try-dropped-code.md) | After a write had found the disk full, the log could drop code that its entries still named. |
| [D3f](D3f-a-consumer-could-not-receive.md) | Once its messages had filled its home, a consumer that printed could never receive again. |
| [D3g](D3g-a-consumer-that-waits-for-others.md) | A consumer whose messages have filled its home still waits for ever if it needs a child, a server or a hop (open). |
| [D3h](D3h-a-consumer-beside-its-producer.md) | A consumer whose messages have filled its home's disk waits for ever if it is at the same place as its producer (open). |
| [D3m](D3m-a-successor-without-room.md) | A retirement or a loss filled the disks of the successor for good. |
| [D3n](D3n-outcomes-that-do-not-fit.md) | Outcomes that the stand-in's disks cannot hold read `PlaceLost` (open). |
| [D3p](D3p-a-handover-and-little-memory.md) | A large handover can abort nodes that have little memory. |
| [D3q](D3q-offers-that-filled-the-disks.md) | The offers of outcomes that did not fit filled the disks of the stand-in by themselves. |
| [D3r](D3r-a-checkpoint-during-a-salvage.md) | A checkpoint during a salvage took the last room on the disks of the stand-in. |
| [D4](D4-log-fills-a-small-disk.md) | The log filled a small disk although the data did not grow. |
| [D5](D5-oversized-place.md) | A place over 4,000 MiB silently ran on two copies. |
| [D6](D6-flipped-bit.md) | One flipped bit in one `cluster.json` deleted a place from every node. |
| [D6b](D6b-addresses-before-the-first-start.md) | An address that one machine had edited before the first start entered the map. |
| [D6c](D6c-a-removal-in-an-edited-file.md) | A `cluster.json` that was edited to show a removal removed that node. |
| [D6d](D6d-a-description-newer-than-the-cluster.md) | After a restore from a backup, a newer `cluster.json` made `table dump` leave out a place. |
| [D7](D7-freed-but-short.md) | Deleting freed no disk while anything wrote to the place. |
| [D10](D10-only-copy-cut-short.md) | The only node started from a log that had lost its end, and said nothing. |
| [D12b](D12b-the-log-is-out-of-files.md) | A node stopped if its log could not open a file because the process, or the host, had too many open. |
| [D14](D14-a-deleted-store.md) | A node whose store was deleted exited, and stayed down. |
| [D15](D15-hung-reads.md) | A node whose reads hang is shown as down. This is open. |
| [H1](H1-agents-that-keep-spawning.md) | A launch whose agents kept spawning took the cluster down for good. |
| [H1b](H1b-launches-that-wait-for-each-other.md) | Small launches that each needed a little more room waited for each other for ever. |
| [H1c](H1c-spread-thinly.md) | A launch that was spread over many places, or a batch of small greedy launches, waited for ever at the limit of memory. |
| [H1d](H1d-waiting-for-another-batch.md) | The fix of H1c stopped a launch that was only waiting for another batch to end. |
| [H1e](H1e-tiny-agents.md) | Launches whose agents kept spawning, and held next to nothing, still killed their nodes. |
| [H1f](H1f-steps-that-ended-after-a-stop.md) | Children that returned large values killed their nodes, again at every start. |
| [H1g](H1g-an-outage-failed-agents.md) | An outage of one place failed agents with `BudgetExceeded` (the rest, H1h, is open). |
| [H1i](H1i-a-runaway-during-an-outage.md) | During an outage, a runaway launch holds up its owner's other launches (open). |
| [H1j](H1j-a-runaway-away-from-home.md) | A launch that keeps spawning away from its home waits for ever, instead of failing. |
| [H2](H2-messages-and-rows.md) | Unread messages, or rows, grew until the cluster was down for good. |
| [H2b](H2b-states-that-stay.md) | A failed agent's whole state was dropped when its home had no memory left. |
| [H2c](H2c-leases-and-names.md) | Leases, sessions and the names of closed batches were in no account of memory. |
| [H3](H3-shared-versions.md) | Saving the state of one failed agent killed each node that led its place. |
| [H4](H4-program-versions.md) | Each version of a program held its own copy of every module, and nothing counted them. |
| [H5](H5-upload-that-prints.md) | An upload of 93 bytes killed the node that built it. |
| [H6](H6-whole-state-as-text.md) | `inspect --full` on one failed agent killed the nodes that were asked. |
| [H6b](H6b-many-whole-states.md) | `inspect --full` of a launch with very many failed children did not return. |
| [H7](H7-spare-capacity.md) | Short strings kept the room of the long ones that they were cut from. |
| [H7b](H7b-long-names-of-tables.md) | An agent that asked for tables with very long names took gigabytes outside its budget. |
| [H8](H8-endless-children.md) | One launch of endless loops stopped every other owner's long steps at its place. |
| [H8b](H8b-a-crowd-of-hops.md) | One owner's crowd of hopping agents kept another owner's hops in doubt for a minute. |
| [H8c](H8c-a-flood-of-large-steps.md) | A few dozen agents that stored some megabytes at each step killed their nodes, and kept other owners' launches from starting. |
| [H8d](H8d-spare-threads.md) | The long steps of several tenants together killed a small node. |
| [H8e](H8e-heavy-records.md) | One owner's steps with many rows, or its large scans from another place, stopped other owners for as long as they went on. |
| [H8f](H8f-offers-in-turn.md) | One owner's agents that kept spawning and hopping paused another owner for half a minute. |
| [H8k](H8k-two-steps-on-a-small-host.md) | Two owners' long steps killed a node on a host of 1 GB. |
| [H9](H9-exclusive-step.md) | A long step that had met a conflict closed its place for as long as it ran. |
| [H9b](H9b-locks-in-turn.md) | Two owners whose long steps locked one row in turn could keep a writer from it for ever. |
| [H9c](H9c-locks-that-lapse.md) | A write to a locked row waited for the whole of another owner's long step. |
| [H9d](H9d-the-last-try.md) | The fix of H9c failed a valid agent because others wrote a row that it had read. |
| [H10](H10-unpaid-work.md) | Work that cost no fuel restarted nodes, or stalled them. |
| [H11](H11-moved-view.md) | One view of a dict that had moved hid a failed agent's whole state. |
| [H12](H12-last-fuel.md) | An error on the last of the fuel was reported as a fault of the machine. |
| [K1](K1-removal-beside-a-bad-disk.md) | `node remove` without `--force` lost confirmed rows when one disk was bad (also R2). |
| [K2](K2-excluding-a-silent-replica.md) | One dead node and one restart stalled a place for good, and could stop all repair. |
| [K2b](K2b-exclusions-that-stalled-a-group.md) | An exclusion could itself stall a group or a move for good. |
| [K2c](K2c-a-death-during-an-exclusion.md) | A node that dies while another is excluded stalls their places, although the excluded one returns. |
| [K2d](K2d-excluding-a-crashed-replica-sooner.md) | A restart within two seconds of another node's crash stalled their places. |
| [K2e](K2e-readmission-waited-for-tcp.md) | A node that died up to two seconds after a cut had ended stalled its places. |
| [K2f](K2f-force-was-suggested-too-soon.md) | `node remove` suggested `--force` while another node was only restarting. |
| [K3](K3-paused-launcher.md) | After a launcher was paused for 8 s, `results --wait` exited 0 with outcomes missing (also C9). |
| [K3b](K3b-paused-launcher-is-overlooked.md) | A paused launcher could still go unnoticed, by a reader or by itself. |
| [K3c](K3c-a-loss-hid-a-paused-launcher.md) | After two losses, `results --wait` did not say that it had given up on a launcher. |
| [K3d](K3d-another-launcher-hid-a-paused-one.md) | If another launcher finished, `results --wait` exited 0 without a paused one's later launches. |
| [K3e](K3e-a-closed-lease-stops-its-launcher.md) | `results --wait` exited 0 without the launches of a paused launcher that another had been taken to repeat. |
| [K3f](K3f-a-repeat-with-refused-ids.md) | After two losses and a killed launcher, repeating the launch did not help `results`. |
| [K3h](K3h-ctrl-c-passed-for-a-failure.md) | After Ctrl-C had stopped a Python launcher, `results --wait` exited 0 with outcomes missing. |
| [K3i](K3i-a-launcher-that-died-before-its-first-line.md) | If a launcher dies before its first line, any other that finishes passes for its repeat. |
| [K3k](K3k-a-loss-in-the-input-finished-the-lease.md) | In the Python client, a `PlaceLost` from the caller's own input finished the launcher's lease. |
| [K3m](K3m-a-retirement-dropped-leases.md) | `place retire` dropped the place's leases, so `results --wait` exited 0 with outcomes missing. |
| [K3n](K3n-leases-at-one-place.md) | All copies of a lease could be at one place, and after its loss `results --wait` exited 0 beside a dead launcher. |
| [K3p](K3p-a-late-renewal-reopened-a-lease.md) | In the Python client, a last renewal could reopen a lease that had finished. |
| [K3r](K3r-a-finished-launcher-seemed-dead.md) | After many later launchers, one that had finished was taken for one that had died. |
| [K3q](K3q-a-lease-with-one-copy.md) | A lease that missed two of its places in an outage is lost with the third. |
| [K3t](K3t-frozen-behind-a-lease.md) | A retiring place froze while it owed a lease to a place that was down, and held up other launches. |
| [K3u](K3u-frozen-behind-a-letter.md) | A retiring place that owes a letter to a place that is down holds up other work. |
| [K3v](K3v-finished-leases-slowed-others.md) | One owner's finished leases slowed other owners, and restarts. |
| [K3w](K3w-a-late-write-undid-a-repeat.md) | A dead launcher's last write arrived late, and undid its repeat. |
| [K3x](K3x-a-renewal-in-flight.md) | A dead launcher's last renewal can still undo its repeat. |
| [K3y](K3y-a-lost-renewal-ended-the-repeats.md) | A renewal that no place stored ended the repeats of one that was stored. |
| [K3z](K3z-a-revocation-ended-the-repeats.md) | The revocation of a dead launcher's token ended the repeats of its lease. |
| [K3o](K3o-a-write-that-was-stored-late.md) | A renewal that one place stored late was not repeated at those that had refused it. |
| [K4](K4-a-leader-that-commits-nothing.md) | A leader that lost large packets kept its place for ever, and committed nothing. |
| [K4b](K4b-a-leader-out-of-reach.md) | A leader whose node lost large packets kept its place, if it had nothing large to commit. |
| [K4c](K4c-the-test-held-up-small-writes.md) | The test for lost large packets stalled small writes that would have got through. |
| [K4d](K4d-leaders-return-after-a-minute.md) | A leader that has handed over gets its place back only after a minute. This is open. |
| [K5](K5-recovery-through-the-third-replica.md) | One cut link and two restarts stalled a place whose three nodes were all up. |
| [K5b](K5b-recovery-by-a-detour.md) | A replica never recovered if its only way to a peer was a detour whose control lane was cut. |
| [K5c, K5d](K5c-a-refusal-by-a-detour.md) | An exclusion never ended if the replica that had to agree heard no other member. K5d is open. |
| [K6](K6-moves-that-make-no-progress.md) | A move over a cut link never ended, and 64 such moves stopped all repair. |
| [K6b](K6b-moves-beside-cut-links.md) | Cut links could still stall a move, or a group in its joint stage, for good. |
| [K6c](K6c-two-more-stalled-moves.md) | A move could still stall beside cut links, and `node remove` did not always say what it waited for. |
| [K6d, K6e](K6d-changes-that-wait-for-a-link.md) | Some changes of members wait until a broken link is mended. These are open. |
| [K6f](K6f-a-cut-off-replica-keeps-its-slot.md) | A replica that stays cut off from both others is not replaced, if the coordinator still hears its node. |
| [K7](K7-wrong-clock-after-restart.md) | `sleep(3600)` returned after 6 s if all nodes restarted and one clock was wrong. |
| [K7b](K7b-a-lone-clock.md) | On a cluster of one node, a sleep still ended early if the clock was wrong after a restart. |
| [K7c](K7c-monotonic-followed-the-time-of-day.md) | A deadline by `time.monotonic()` ended early if one host's clock was wrong. |
| [K7d](K7d-monotonic-across-a-hop.md) | `time.monotonic()` jumped ahead across a hop to a host whose clock was ahead. |
| [K7e](K7e-late-sleeps-on-one-node.md) | On a cluster of one node, every sleep was late by all the time for which the node had been down. |
| [K7f](K7f-a-pause-was-taken-for-a-wrong-clock.md) | With every clock right, `time.monotonic()` left out the time for which a hop's destination was paused (K7g, two corners, is open). |
| [K7h](K7h-every-clock-ahead.md) | A sleep ends early if all of a place's nodes restart and all their clocks are then ahead (open). |
| [K7i](K7i-a-deposed-leaders-clock.md) | A sleep ended early by the clock of a leader that had been deposed. |
| [K7j](K7j-a-timeout-a-little-early.md) | A timeout could end a fraction of a millisecond early after all nodes had restarted. |
| [K8](K8-salvage.md) | `declare-lost` deleted the last sound copy of a place, and turned results that had been read into failures. |
| [K8b](K8b-deposed-leaders-entries.md) | Salvage gave launches results from steps that a deposed leader had never committed. |
| [K8c](K8c-a-replica-that-returns-late.md) | The outcomes on a replica that was down during `declare-lost` never reached their owner. |
| [K8d](K8d-a-restarted-leaders-entries.md) | Salvage gave a launch the result of an uncommitted step, if the deposed leader had restarted. |
| [K8e](K8e-large-salvage.md) | The outcomes on a large surviving replica still turned into `PlaceLost`. |
| [K8f](K8f-late-images.md) | A late replica's image could replace a newer state. |
| [K8g](K8g-wiped-before-salvage.md) | The simulator waited for ever for a replica that its own faults had destroyed. |
| [K8h](K8h-images-of-launches-named-late.md) | A launch that was first named after the loss recovery was reported with only its arguments. |
| [K8i](K8i-states-left-at-a-lost-place.md) | A state that was left at a lost place was not salvaged. |
| [K8j](K8j-a-stand-in-that-is-lost-too.md) | A `PlaceLost` report could change to a later ending once the stand-in was lost too. |
| [K8k](K8k-what-a-running-launch-held.md) | Salvage dropped servers, values and reports that a running launch had at a lost place. |
| [K8m](K8m-salvage-without-room.md) | A stand-in took salvaged states without checking for room. |
| [K8n](K8n-a-wrong-clock-and-a-late-replica.md) | A wrong clock can keep a late replica from restoring an outcome (open). |
| [K9](K9-handover-can-be-called-off.md) | Losing a successor also gave up the retiring place, whose disks were sound. |
| [K10](K10-witnesses.md) | After one place was lost, launches vanished, `results` failed for ever, and new launches were refused. |
| [K10b](K10b-fixture-without-a-witness.md) | In the Python fixture, a launch or a cancel hung while every other place was unreachable. |
| [K10c](K10c-a-place-that-was-alone.md) | `results` exited 1 after one loss, if every open place that was left had been added later. |
| [K10d](K10d-one-loss-long-after-two.md) | After two losses, a later loss of their stand-in alone put every batch in doubt. |
| [K10e](K10e-failures-said-to-try-again.md) | After two losses, `batches --failures` said to try again. |
| [K10f](K10f-only-one-launch-without-a-witness.md) | In the Python fixture, only one launch could start while every other place was unreachable. |
| [K10g](K10g-a-batch-with-few-traces.md) | After places were lost together, `results` exited 0 although a launch of a small batch was missing. |
| [K10h](K10h-only-newer-places-were-left.md) | A batch stopped being in doubt when its stand-in was lost, and only newer places were left. |
| [K11](K11-failed-states.md) | Failed agents' states filled the nodes' memory, and nothing refused. |
| [K13](K13-colliding-keys.md) | Keys that were chosen to collide made the backstop restart every node. |
| [K13b](K13b-fuel-and-the-seed.md) | The random seed of a dict's index could change a step's fuel, and with it `now()`. |
| [K14](K14-new-place-left-out.md) | `places()` and `table dump` left out a new place, and succeeded. |
| [K14b](K14b-a-new-place-on-two-emptied-disks.md) | A new place halts if two of its nodes were down with emptied disks when it was added. |
| [K15](K15-nothing-is-sent-again-while-it-moves.md) | Code and forwarded commands were sent many times over a slow link. |
| [K16](K16-forgotten-name-reopens.md) | A forgotten batch ran again. |
| [K16b](K16b-two-losses-at-once.md) | Two `declare-lost` commands at once could give up the last places that knew the closed batches' names. |
| [K17](K17-swamped-nodes-drop-appends.md) | Nodes that are swamped again and again slow every commit. This is open. |
| [L1](L1-waiting-launches-never-start.md) | Waiting launches could fill a node's memory allowance, and then none of them ever started. |
| [L2](L2-copies-of-one-answer.md) | Children that read one large value killed all three replicas. |
| [L2b](L2b-an-answer-that-waited-for-itself.md) | A scan of over 2 MiB through `resource`, at the table's own place, never ended. |
| [L2c](L2c-large-rows-between-places.md) | Agents that read or wrote large rows from other places killed their nodes. |
| [L2d](L2d-a-letter-left-no-room-for-itself.md) | A large message or result could never be delivered, because its own copies were charged against its destination. |
| [L2e](L2e-a-letter-in-its-own-way.md) | A launch that returned a large result from another place never ended, and was never stopped (the rest, L2f, is open). |
| [L2g](L2g-a-letter-stopped-for-a-neighbour.md) | The fix of L2e stopped a launch whose result only waited for another owner's agents to end. |
| [L2h](L2h-reads-held-back-their-own-readers.md) | Many agents that read a row at their launch's home waited for ever, with no fault. The fix causes L2k, which is open. |
| [L2i](L2i-answers-behind-a-dead-home.md) | While one launch's home is down, the owner's other launches get no large answers at a healthy place. A fix was undone, and this is open. |
| [L3](L3-retire-then-lose.md) | `place retire` and `place declare-lost` waited for each other for ever. |
| [L4](L4-large-step.md) | A step that wrote many rows never committed, and unseated one leader after another. |
| [L5](L5-children-of-a-lost-home.md) | When a launch's home was lost, its children at healthy places were stopped with no report. |
| [L5b](L5b-late-births.md) | A child that was spawned late in a loss recovery was stopped with no report. |
| [L6](L6-whole-state.md) | The whole state of a failed agent lacked whatever no named variable showed. |
| [L6b](L6b-frames-behind-a-handler.md) | A whole state still lacked the frames behind a handler that waits, and the servers of a launch in which only a child failed. |
| [L6c](L6c-a-server-that-a-failed-child-used.md) | A server that a failed child had only called was closed with no report. |
| [L6d](L6d-what-only-the-home-held.md) | A failed launch did not report unread messages, or the values of children that were not joined. |
| [L7](L7-smaller-node.md) | A failover to a node with less memory threw a sleeping agent's state away. |
| [L7b](L7b-growing-at-a-smaller-node.md) | A short failover to a smaller node still failed an agent that grew there. |
| [L7c](L7c-a-growing-buffer.md) | A buffer that grows within its budget could take more than a small host has (partly open). |
| [L7d](L7d-trimmed-buffers.md) | Many trimmed `bytearray`s took more memory than the budget counts. |
| [L8](L8-dropped-output.md) | A launch was `done` although part of its output had been dropped. |
| [L8b](L8b-the-last-lines-of-a-lost-child.md) | A `done` launch can lack the last lines that a lost child printed, but now says so (partly open). |
| [L8c](L8c-the-console-hid-missing-lines.md) | The console did not say that lines may be missing from an output. |
| [L9](L9-boundaries.md) | An agent could be reported as failed and also go on at its destination (also C10). |
| [L12](L12-travel-timeout.md) | `travel` gave up at once after a long step. |
| [L13](L13-moved-context.md) | Raising while handling an exception that had moved used up the memory budget. |
| [P1](P1-result-after-a-gap.md) | A result that was safe at a healthy place was thrown away, if the agent had printed a line before its home was lost. |
| [P1b](P1b-output-around-a-loss.md) | Output was dropped if its agent then waited for a lost home, and `run` skipped or tore the output that survived. |
| [P1c](P1c-values-of-children.md) | What children had returned was thrown away when `main` was lost. |
| [P1d](P1d-reports-on-values-had-no-limit.md) | The reports on children that had returned were not held to the limit for reports. |
| [P1e](P1e-a-hole-in-the-output.md) | After a loss, `output` could have a hole in it, and nothing showed where. |
| [P1f](P1f-a-gap-where-no-line-was-lost.md) | After a home was lost, `output` ended early although every line had survived, and one line could be dropped. |
| [P1g](P1g-a-hole-before-another-agents-line.md) | After a home was lost, `output` could have one agent's line without the line of another that had caused it. |
| [P1h](P1h-one-rule-for-restored-output.md) | After a home was lost, `output` could still have a hole, or have two agents' lines sorted by agent. |
| [P1i](P1i-a-line-read-before-a-loss.md) | A line that a home has read can follow, through a row, from one that is lost afterwards (open). |
| [P1j](P1j-a-child-before-its-parent.md) | After a home was lost, a child's line came before one that its parent had printed earlier. |
| [P1k](P1k-siblings-sorted-again.md) | After a home was lost, the lines of two children were sorted by child. |
| [P1l](P1l-lines-of-several-agents-after-an-outage.md) | After an outage of the home, the lines of several agents may be out of order (open). |
| [P1m](P1m-letters-that-waited-for-the-same-one.md) | After an outage of the home, the lines of children that were born in one step were sorted by child. |
| [P2](P2-whole-arguments.md) | When a home was lost, the arguments that were all that was left of a launch were cut to 1,000 bytes. |
| [P2b](P2b-arguments-after-two-losses.md) | A launch that had ended lost its arguments with its registrar. |
| [P3](P3-reports-without-state.md) | Some `PlaceLost` reports had no state at all. |
| [P4](P4-timers-after-a-slowdown.md) | After a few short pauses, a hop stayed in doubt for up to 28 s although every fault had ended. |
| [R1](R1-tokens-erased.md) | Replacing a machine as the runbook says erased every owner's token (also C1). |
| [R3](R3-second-history.md) | Nodes that started without their disks began a second history, which overwrote the true one (also D9). |
| [R3b](R3b-a-watermark-ahead-of-a-sound-disk.md) | A crash could leave a sound disk behind its watermark, and a read-only directory left a node without one. |
| [R3c](R3c-machines-installed-afresh.md) | Machines that were installed afresh began a place again, or all answered 503 with no way on. |
| [R3d](R3d-one-founder-halted-for-ever.md) | A replica halted for ever if its disk alone was emptied while its group was being founded. |
| [R4](R4-first-node.md) | The first node of a cluster that grew from one served alone, corrupted the others, or could not rejoin (also D13). |
| [R4b](R4b-whole-first-machine-restored.md) | The first machine of a cluster that grew from one confirmed writes alone after it was restored whole. |
| [R4c](R4c-a-moved-cluster-of-one.md) | A cluster of one halted after its directory was copied, or moved to another disk. |
| [R4d](R4d-first-machine-installed-afresh.md) | The first machine of a cluster that grew from one answered from nothing for a moment, if it was installed afresh with its first files. |
| [R4e](R4e-an-alarm-before-the-peers-could-call.md) | A restored first machine logged that its places had halted, before its peers could call. |
| [R5](R5-lost-region.md) | After a region was lost, the map could never be edited again. |
| [R5b](R5b-the-last-place-had-no-successor.md) | With two machines of three gone, `place add` and the last `declare-lost` waited for each other. |
| [R5c](R5c-every-place-had-halted.md) | With every place halted, `place add` and the last `declare-lost` waited for each other. |
| [R6](R6-healthy-too-soon.md) | `status --wait-healthy` returned while an emptied node held nothing. |
| [R6b](R6b-ready-too-soon.md) | `/readyz` succeeded at a restarted node while a peer was down, or while a peer was being readmitted. |
| [R6c](R6c-healthy-beside-a-cut-link.md) | `status --wait-healthy` returned although two replicas of a place could not reach each other. |
| [R6d](R6d-recovered-before-the-loss-was-forgotten.md) | A node reported that it had recovered while the note of its loss was still on its disk. |
| [R6e](R6e-a-recovered-disk-turned-bad-again.md) | A disk that had recovered counted as bad again, and one more bad disk then halted its places. |
| [R7](R7-fetching-many-programs.md) | A replica never caught up if its place's programs took over a minute to fetch. |
| [R8](R8-revoked-token-works-again.md) | A revoked token worked again (also K12). |
| [R8b](R8b-confirmed-before-it-was-synced.md) | A revocation was confirmed before the nodes had synced it. |
| [R9](R9-old-machines.md) | Old machines that started again passed for the cluster. |
| [R10](R10-two-empty-disks.md) | With two empty disks, a place dropped its last confirmed writes and said nothing. |
| [R10b](R10b-halts-during-a-move.md) | Bad disks during a move deleted a place's last copy, or left its learner with entries that the place had lost. |
| [R10c](R10c-a-first-entry-that-its-leader-lacked.md) | A place halted with one bad disk, because its first leader had lost an entry that it had not synced. |
| [R10d](R10d-newcomer-passed-for-accepted-loss.md) | A voter with a disk from its time as a newcomer passed for one whose loss had been accepted. |
| [R10e](R10e-a-newcomer-that-heard-late.md) | One bad disk halted a place whose newcomer had heard late of its slot. |
| [R10f](R10f-cursors-and-sessions-after-an-accepted-loss.md) | After an accepted loss, a reader skipped new outcomes, and a new write was taken for a repeat. |
| [R11](R11-old-disk-after-refounding.md) | A restored node stalled a metadata group that had been founded again. |
| [R12](R12-forgotten-handover.md) | A handover that a new metadata group had forgotten got stuck, or lost launch records. |
| [R13](R13-concurrent-node-adds.md) | Two `node add` commands at once gave a node the other's certificate (also C15). |
| [R14](R14-restored-with-its-memory.md) | A machine that was restored with its memory voted with its old log. |
| [R14b](R14b-a-pause-is-no-restore.md) | A node that was paused just as another died stalled their places for good. |
| [R14c](R14c-answers-from-before-the-restore.md) | A restored replica could recover on answers from before its snapshot. |
| [R14d](R14d-two-paused-nodes.md) | Two nodes that were paused together wait for a third that died meanwhile (open). |
| [R15](R15-a-map-from-an-abandoned-history.md) | A machine that was added after a backup replaced the restored cluster's map with its own. |
| [S1](S1-islands.md) | Nodes that shared places only with each other never caught up on the map. |
| [S2](S2-a-cut-link-at-the-coordinator.md) | One cut link at the coordinator stopped the repair of a dead node's places. |
| [S3](S3-the-end-of-a-slowdown.md) | When the coordinator's slowdown ended, it took every node for silent and cancelled every move. |
| [S3b](S3b-avoidance-outlasts-a-slowdown.md) | A preferred leader got its place back only four minutes after the faults had ended. |
| [S4](S4-detours-for-large-packets.md) | A hop stayed in doubt for ever if links lost only large packets, although a detour worked. |
| [W1](W1-large-values-on-a-slow-link.md) | A large value holds up its place on a slow link. This is open. |
| [X1](X1-cancel-outlives-home.md) | A cancel that exited 0 was forgotten if the launch's home was then lost. |
| [X1b](X1b-cancel-returned-too-soon.md) | `cancel B ID` exited 0, and the agent then woke at a place that had been down, and went on. |
| [X1c](X1c-cancel-after-an-interrupted-cancel.md) | After an interrupted `cancel B`, `cancel B ID` exited 0 and did nothing. |
| [X1d](X1d-a-fence-dropped-cancellations.md) | A cancelled agent could go on while its lost home was being replaced. |
| [X1e](X1e-a-fence-dropped-the-cancel-of-a-failed-launch.md) | A cancel of a launch that had already failed was dropped with its lost home. |
| [X2](X2-fuel-clock.md) | With much fuel, `now()` ran hours ahead and then went back. |
| [X2b](X2b-watching-the-clock.md) | After the fix of X2, a long computation that watched the clock never saw it pass half a second. |
| [Y1](Y1-late-modules.md) | A module that a function imports ran at the build, whether or not the program reached it (also Y2 and Y3). |
| [Y1b](Y1b-twins.md) | An agent that had imported a late module with over 16 MiB of data could not hop. |
| [Y1c](Y1c-late-modules-and-other-agents.md) | Late modules gave wrong answers where they met other agents. |
| [Y1d](Y1d-twins-of-decimals.md) | Every child copied the decimals of a late module's table. |
| [Y5](Y5-dataclass-keys.md) | Dataclasses that differed were one key, if a field was a property or a descriptor. |
| [Y5b](Y5b-custom-keys-beside-built-in-ones.md) | One string key made a dict of dataclasses with descriptors run out of fuel. |
| [Y5d](Y5d-dataclasses-with-built-in-bases.md) | A hashable dataclass with a built-in base was hashed as that base. |
| [Y6](Y6-cache-over-a-decorator.md) | A cache around a decorated function skipped the decorator. |
| [Y7](Y7-lasting-names.md) | After a message, a class, an enum's member or a time zone was another object (also Y4, Y8 and Y16). |
| [Y7b](Y7b-aliases.md) | An instance of a late module, or one whose sender had changed it, lost its identity in a message. |
| [Y7c](Y7c-copies-of-aliases.md) | `copy.deepcopy` and `pickle` gave every alias of an instance the contents of the first. |
| [Y7d](Y7d-the-memo-is-a-dict.md) | The memo that an alias's `__deepcopy__` received was not a dict. |
| [Y8b](Y8b-changed-zones-and-networks.md) | A message lost an attribute of a top-level network, and the identity of a zone with a cache (also Y4b). |
| [Y9](Y9-dropped-generators.md) | Leaving a loop early never ran the generator's `finally` or `with`. |
| [Y9b](Y9b-searches-for-generators.md) | Looking for dropped generators exhausted the fuel of programs that had worked. |
| [Y9c](Y9c-watching-loose-generators.md) | A generator that was dropped in an unusual way was not closed. |
| [Y9d](Y9d-costly-watching.md) | Watching many generators used up the fuel of programs that dropped none. |
| [Y9e](Y9e-holders-of-generators.md) | A dropped generator was closed never or too early, because its holders were not CPython's. |
| [Y9f](Y9f-more-generators-are-watched.md) | Dropping a generator of the build's, of `contextmanager`, or beyond the first 256 stopped its agent. |
| [Y9g](Y9g-crowded-generators.md) | Taking one of thousands of open generators out of its container stopped its agent. |
| [Y9h](Y9h-many-generators-in-ordinary-programs.md) | Programs with hundreds of open generators stopped, or ran out of fuel. |
| [Y9i](Y9i-large-variables-of-a-catcher.md) | A caught exception took its catcher's large list along on a hop. |
| [Y9k](Y9k-groupby.md) | Leaving a loop over `itertools.groupby` never closed the generator that it read. |
| [Y9l](Y9l-ended-slices.md) | An `islice` that had ended kept the rest of its list alive. |
| [Y10](Y10-callers-context.md) | An inner agent that hopped inside `with localcontext()` left its caller with that precision. |
| [Y10b](Y10b-lasting-changes.md) | What an inner agent had set for good before it hopped was put back for its caller. |
| [Y10c](Y10c-the-caller-cannot-know.md) | What the caller of `agent(f)` should see can depend on what `f` finds after its hop (also Y18c and Y18d). |
| [Y10d](Y10d-precision-restored-by-hand.md) | A precision that an inner agent restored by hand after its hop stayed changed for its caller. |
| [Y10e](Y10e-stored-setattr.md) | A stream that an inner agent restored through a stored `setattr` stayed redirected for its caller. |
| [Y10f](Y10f-locks-released-by-hand.md) | A lock that an inner agent released by hand after its hop stayed held for its caller. |
| [Y10g](Y10g-traps-restored-by-hand.md) | Decimal traps and limits that an inner agent restored after its hop stayed changed for its caller. |
| [Y10h](Y10h-failures-and-streams.md) | `join` left a wrong guess standing if the inner agent had failed, or if it was about a stream (parts of Y10c, Y18c and Y18d). |
| [Y10i](Y10i-restored-beside-a-local-context.md) | A decimal setting that an inner agent restored by hand stayed changed for its caller, if it also used `localcontext`. |
| [Y11](Y11-reserved-key.md) | One odd key made a whole batch's results and a whole table unreadable. |
| [Y11b](Y11b-reserved-key-with-escapes.md) | Input that spelled the reserved key with an escape was refused. |
| [Y12](Y12-reflected-operators.md) | `3 * x` and `sum` ignored the reflected methods of a subclass of `float`. |
| [Y13](Y13-frozen-slots-copied.md) | A frozen dataclass with slots could not be copied or unpickled. |
| [Y14](Y14-subclasses-of-c-classes.md) | A subclass of `Decimal` changed its value by how it printed. |
| [Y14c](Y14c-state-of-library-objects.md) | The objects of `itertools` and other C modules showed their state, and `count *= [1]` was accepted (also Y12b). |
| [Y14d](Y14d-four-small-differences.md) | Four small differences from CPython were silent. |
| [Y14e](Y14e-immutable-subclasses.md) | An immutable subclass of `Decimal` or `date` raised its own error. |
| [Y14f](Y14f-numeric-subclasses.md) | `format`, `complex` and `timedelta` called other methods of a numeric subclass than CPython's do. |
| [Y14g](Y14g-slots-of-c-classes.md) | `Decimal`, `date` and other C classes had a `__slots__`. |
| [Y15](Y15-clock-at-a-top-level.md) | A top level could catch the refusal of the clock, and carry on with a fallback. |
| [Y17](Y17-subclasses-as-json.md) | A result or a row ignored what a subclass of `dict` or `list` said that it held. |
| [Y18](Y18-childrens-chance.md) | Children drew the same "random" numbers. |
| [Y18b](Y18b-travellers-seeds.md) | Inner agents that hopped drew the same numbers from a seeded generator. |
| [Y18e](Y18e-join-corrects-the-guess.md) | The caller of `agent(f)` kept a wrong guess even after it had joined `f` (parts of Y10c, Y18c and Y18d). |
| [Y18g](Y18g-spare-gaussian.md) | Children drew the same number from an unseeded `random.gauss`. |
| [Y18h](Y18h-harmless-draws.md) | `join` stops a program that draws a seeded number twice, even if its result does not depend on the number. |
| [Y18i](Y18i-children-of-a-maker-that-is-ahead.md) | Children that seeded from the time drew the same numbers, if their maker had worked and then read the clock. |
| [Y18k](Y18k-private-generators.md) | After `getstate` or a copy, a private `Random` gives all children the same numbers, as it does after a fork. A change was undone. |
| [Y19](Y19-datetime-as-in-c.md) | `datetime` differed from CPython's. |
| [Y19c](Y19c-summer-time.md) | `strftime("%s")` and `time.mktime` were an hour out for a time that is marked as summer time. |
| [Y20](Y20-the-library-of-3-11.md) | Standard modules came from other releases of Python. |
| [Y21](Y21-slots-are-descriptors.md) | A slot was not a descriptor. |
| [Y21c](Y21c-the-slot-for-weak-references.md) | A class of `attrs` with slots could not inherit from another. |
| [Y22](Y22-questions-about-the-host.md) | Questions about the host got a false answer. |
| [Y22b](Y22b-hidden-modules.md) | A computed import gave the standard module that one of the program's files hides. |
| [Y22c](Y22c-versions-and-lines.md) | `metadata.version`, `linecache` and `dateutil` still got false answers about the host. |
| [Y22d](Y22d-search-paths-in-functions.md) | An import stopped after a function had added a harmless directory to `sys.path`. |
| [Y22e](Y22e-imports-behind-standard-functions.md) | A standard function failed if another that it calls had an import of its own. |
| [Y23](Y23-recursion-and-weak-references.md) | `setrecursionlimit` was ignored, and weak references never died. |
| [Y23b](Y23b-lowered-limits-and-weak-caches.md) | A lowered recursion limit was ignored, and a weak cache was `Unsupported`. |
| [Y23c](Y23c-weak-references-end.md) | A weak reference went on giving an object that nothing else held. |
| [Y23d](Y23d-callbacks-on-time.md) | In an installed package, `weakref.finalize` never ran. |
| [Y23e](Y23e-more-callbacks-on-time.md) | A package's finalizer waited for `gc.collect()` if a top level had made its object, or if that was a generator. |
| [Y23f](Y23f-callbacks-among-thousands.md) | A package's callback ran late among thousands, for a `WeakMethod`, and at exit. |
| [Y23g](Y23g-finalizers-in-short-steps-and-at-the-end.md) | A package's finalizer ran late in a short step, and one that ran at the end could fail its agent. |
| [Y23h](Y23h-a-copy-of-the-result.md) | A finalizer that was left at the end doubled the memory of `main`'s result. |
| [Y23i](Y23i-the-same-numbers-for-other-formats.md) | Two binaries with the same version numbers could not read each other's programs. |
| [Y24](Y24-match-in-exec.md) | A `match` that binds a name, in text given to `exec`, panicked the compiler. |
| [Y25](Y25-smaller-differences.md) | Several smaller things differed from CPython. |
| [Y25b](Y25b-failed-imports-and-coding-lines.md) | A failed import kept its globals, and a `coding` line was ignored. |
| [Y25b](Y25b-more-small-differences.md) | More small differences, in dates, slots, dataclasses and subclasses (also Y19b and Y21b). |
| [Y25c](Y25c-fuel-of-ordered-dicts.md) | Programs that read an `OrderedDict` ran out of fuel. |
| [Y25d](Y25d-hints-traps-and-views.md) | Five more small differences from CPython (also Y6b and Y20b). |
| [Y25e](Y25e-views-and-the-order-of-globals.md) | `BufferError` was never raised, and `globals()` could have another order. |
| [Y25n](Y25n-views-in-tracebacks.md) | A resize missed most views after a long parse. The fix for a view in a traceback was undone, so that part of Y25e is open. |
| [Y25o](Y25o-views-kept-too-long.md) | An exception kept views that CPython's does not, so a resize raised a false `BufferError`, or a hop was too large. |
| [Y25p](Y25p-names-of-bytes-io-methods.md) | Seven methods of `BytesIO` were named `method`. |
| [Y25q](Y25q-views-in-exceptions-undone.md) | An exception that kept views left generators unclosed, and took its caller's objects on a hop. The change was undone. |
| [Y25f](Y25f-annotations-in-an-enum.md) | An annotation in the body of an enum raised `AttributeError`. |
| [Y25g](Y25g-defaults-and-views.md) | Replacing the defaults of a dataclass's `__init__`, and `type` of a view of `globals()`, were `Unsupported`. |
| [Y25h](Y25h-keyword-defaults-in-place.md) | A change in place to the `__kwdefaults__` of a dataclass's `__init__` had no effect. |
| [Y25k](Y25k-annotations-and-lines.md) | A postponed annotation lost brackets that mattered, and a running frame's line stood still. |
| [Y25m](Y25m-annotations-of-several-lines.md) | A `ClassVar` whose postponed annotation spanned lines became a field of its dataclass. |
| [K14c](K14c-an-added-place-never-starts.md) | An added place never served, because the simulator kept a watermark that a real host replaces. |
| [CL1](CL1-a-late-drop.md) | A late `table drop` erased the table that had been loaded since. |
| [CL2](CL2-a-reader-gave-up-a-launcher.md) | A reader's token could have a live launcher given up. |
| [CL3](CL3-an-ignored-body.md) | A cancel whose body named one launch cancelled the batch. |
| [CL4](CL4-a-fork-garbled-a-dump.md) | A forked child that exited garbled its parent's dump. |
| [CL5](CL5-skip-time-cut-a-call.md) | The fixture's `skip_time` cut a call that was under way. |
| [CL6](CL6-a-lost-place-called-unavailable.md) | After a try with no answer, `place_lost` was reported as `unavailable`. |
| [CN1](CN1-a-functions-temporary-table.md) | A function's temporary table reached other agents |
| [CN2](CN2-values-cut-to-an-old-type.md) | Values were cut to a column's old type |
| [CN3](CN3-a-failover-under-load.md) | Under load, a failover to a replica that lagged went unnoticed. |
| [CN4](CN4-a-killed-agent-commits.md) | A killed agent committed a payment after its batch was forgotten. |
| [CN5](CN5-a-foreign-write-committed-twice.md) | A write to a foreign table committed twice |
| [CN6](CN6-waiting-for-a-lost-connection.md) | A block waited for the locks of its own lost connection |
| [CN7](CN7-a-rolled-back-write-committed.md) | A block ran again inside its own open transaction |
| [CN8](CN8-a-block-that-alters-a-table.md) | A block's own failure was tried again for ever |
| [CN9](CN9-values-changed-when-written-back.md) | A value that was read and written back changed |
| [CN10](CN10-an-answered-get-for-ever.md) | An answered `GET` was sent for ever |
| [CN11](CN11-one-huge-row.md) | One huge row filled a node's memory before it was refused |
| [CN12](CN12-a-conflict-after-a-foreign-commit.md) | A conflict after a foreign commit repeated the foreign write |
| [CN13](CN13-a-reset-passed-for-a-bodys-end.md) | A reset passed for the end of a body |
| [DS1](DS1-backup-during-a-loss.md) | A backup that overlapped `declare-lost` verified, but its restored cluster never recovered. |
| [DS2](DS2-the-wrong-successor.md) | With regions, `place retire` checked one successor and handed over to another. |
| [DS3](DS3-new-code-keeps-lost-tables.md) | `retry --code` runs an owner's new code on tables that it has lost |
| [DS4](DS4-the-call-of-a-lost-agent.md) | A lost agent's POST was sent after its launch had ended. |
| [DS5](DS5-expired-tokens-counted.md) | An expired token still counted. |
| [DS6](DS6-remote-calls-need-no-room.md) | Calls from other places filled the disks of a place, which then stayed down. |
| [DS7](DS7-no-new-code-after-a-statement.md) | `retry --code` is refused after a lone SQL statement |
| [DS8](DS8-the-audit-overlooks-calls.md) | After `accept-loss`, a POST was sent twice, and `receive()` returned its response. |
| [DS9](DS9-a-table-takes-a-bound-name.md) | A table could take a bound name |
| [DS10](DS10-salvage-dropped-held-messages.md) | Salvage dropped a held agent's messages. |
| [KN8](KN8-a-message-went-with-its-home.md) | An acknowledged message went with a lost home, and its launch ended as done. |
| [KN11](KN11-other-data-files.md) | A repeat with a corrected data file was acknowledged, and gave the old result. |
| [KN12](KN12-a-shorter-repeat.md) | A launch of one line stood for a launcher that had died. |
| [KN14](KN14-two-calls-share-an-idempotency-key.md) | After a restore, a different call gets a used idempotency key. |
| [KN16](KN16-a-dict-has-one-key-twice.md) | after `retry --code`, a dict has one key twice |
| [KN18](KN18-add-rounds-money.md) | A plain `add` rounded an exact amount |
| [KN20](KN20-small-differences.md) | Six small programs differed from CPython silently |
| [KN21](KN21-unlike-aliases.md) | `a is b` held for two objects with different attributes |
| [KN22](KN22-commit-before-unsupported.md) | A wrong row committed before a dropped generator was reported |
| [KN25](KN25-a-password-for-any-server.md) | A database's password went in clear to whoever answered |
| [KN26](KN26-an-agent-erased-the-slots.md) | An agent could erase everybody's slots |
| [KN33](KN33-a-flood-erased-the-audit-log.md) | Any owner could erase the others' lines from the audit log. |
| [LA1](LA1-dropped-streams.md) | A file that was dropped without `close` lost what was written |
| [LA2](LA2-xml-elements.md) | An XML element's `items()` was a live view |
| [LA3](LA3-streams-without-a-mark.md) | A UTF-16 stream with no byte order mark was read as garbage |
| [LA4](LA4-settings-after-the-hop.md) | `join` dropped a setting that an inner agent first changed after its hop |
| [MB1](MB1-revoking-the-operator.md) | `token revoke operator` revoked the caller's token, and left the other valid. |
| [OP1](OP1-a-restore-starts-sleeps-again.md) | A restore started an idle place's sleeps and timeouts again. |
| [OP2](OP2-cancelled-in-the-pause.md) | Work that was cancelled in a paused cluster ran after `cluster resume`. |
| [OP3 and OP4](OP3-the-format-of-a-backup.md) | A backup bore the command's format, and not the cluster's. |
| [OP6](OP6-a-later-binding-changes-the-key.md) | A service that was bound after the backup got other idempotency keys after a restore. |
| [OU1](OU1-a-frozen-leaders-locks.md) | A frozen leader's locks stayed if the login switched roles |
| [OU2](OU2-a-slow-commit-for-ever.md) | A slow commit was killed and tried again for ever |
| [OU3](OU3-a-rebinding-repeats-a-request.md) | A request was sent again if its service had been rebound as idempotent meanwhile. |
| [OU4](OU4-a-fence-spoils-a-restore.md) | A waiting agent spoiled `pg_restore`. |
| [OU5](OU5-blocks-outside-the-count-of-memory.md) | Blocks that ran at once put a node in a loop of crashes. |
| [OU6](OU6-unbinding-hides-a-restore.md) | A restored cluster repeated transactions unasked, if the database had been unbound and bound again since the backup. |
| [OU7](OU7-resume-under-load.md) | `resource resume` never answered while agents used the database. |
| [OU8](OU8-answered-calls-timed-out.md) | Answered calls timed out in the node's queue |
| [PR1](PR1-a-stray-quote-swallows-rows.md) | A stray quote swallowed the rest of a CSV file (also US1) |
| [PR2, US6](PR2-state-goes-to-another-object.md) | `retry --code` gives one object's state to another |
| [PR3, US4](PR3-a-named-tuples-fields-shift.md) | `retry --code` shifts a named tuple's fields |
| [PR4, US8](PR4-a-fix-to-a-class-is-ignored.md) | `retry --code` ignores a fix to a class that has a counter |
| [PR5, US7](PR5-a-renamed-total-is-reset.md) | `retry --code` resets a total whose global was renamed |
| [PR6](PR6-extra-cells-in-a-places-file.md) | A file of places dropped extra cells |
| [PR7](PR7-a-space-in-the-header.md) | A space in a CSV header trimmed every cell |
| [PR8](PR8-a-dump-wraps-plain-rows.md) | A CSV dump that was loaded again wrapped plain rows |
| [PR9](PR9-formulas-after-a-semicolon.md) | Dumped text could become a formula |
| [SP1](SP1-a-drop-swallows-writes.md) | `table drop` swallowed the writes of a running step |
| [SP2](SP2-items-changes-tables.md) | A loop over `items()` went on in another place's table (also KN17) |
| [SP3](SP3-steps-out-of-time-order.md) | Steps took effect in another order than their `now()` |
| [SP4](SP4-modules-that-did-not-ship.md) | A table of decimals that a function opened stopped its agent |
| [SP5](SP5-pages-of-large-rows.md) | `items()` failed if large rows followed small ones |
| [SS1 to SS3](SS1-wakeups-pass-no-check-for-room.md) | What comes from disk passes no check for room. |
| [ST1](ST1-the-scrub-read-the-page-cache.md) | The check for damage read the page cache. |
| [ST2](ST2-the-first-node-thought-it-was-alone.md) | A grown cluster's first node believed that it had the only copy. |
| [ST3](ST3-an-unreadable-file.md) | One unreadable file kept a node down. |
| [ST4](ST4-no-free-descriptor.md) | With no free file descriptor, the store stopped the node and blamed the disk. |
| [ST5](ST5-space-after-a-restart.md) | A node that restarted around a deletion kept the space. |
| [TA1](TA1-a-join-is-answered-twice.md) | A join was answered twice when its home retired. |
| [TA2](TA2-the-clock-after-a-wait.md) | `now()` was wrong after a cancelled sleep, or a timeout (also TA3) |
| [TA4](TA4-a-failure-drew-again.md) | A step that failed after many joins drew its random numbers again. |
| [TA5](TA5-joining-main.md) | Joining `main` gave its value as parsed JSON |
| [TA6](TA6-waiting-after-main.md) | After `Unsupported`, the other agents waited for ever if `main` had ended. |
| [TB1](TB1-a-late-binding.md) | A late copy of a `bind` replaced a later one. |
| [TB2](TB2-a-late-close.md) | A late `close` cut off a launcher that began afterwards. |
| [TB3](TB3-a-refused-send-arrived.md) | A `send` that had been refused arrived all the same. |
| [TB4](TB4-a-refused-cancel-killed.md) | A `cancel` that had been refused killed the next batch of that name. |
| [TB5](TB5-now-stood-still.md) | `'now'` in SQL was an earlier agent's time |
| [TB6](TB6-a-repeated-retry-applies-again.md) | a repeated retry applies again if another came between |
| [TB7](TB7-an-earlier-message-repeated.md) | The repeat of a sender's earlier message was refused. |
| [TB8](TB8-a-mean-of-prices.md) | The Python client could not store a mean of prices that it had read. |
| [TB9](TB9-bad-utf16-merges-keys.md) | Broken UTF-16 made two keys into one |
| [TB10](TB10-a-row-after-a-deep-one.md) | The Python client's dump misread a row after a very deep one. |
| [TB11](TB11-a-fence-shows-an-unreplicated-commit.md) | A fence showed a commit that the synchronous standby lacked. |
| [TB12](TB12-valid-sql-refused.md) | Valid SQL was refused as touching the slots |
| [TB13](TB13-a-block-commits-and-its-step-is-dropped.md) | A block that ran out of memory committed, although its step was dropped. |
| [TB14](TB14-half-a-table.md) | A creation beside a drop left the table at only some places. |
| [TB15](TB15-a-frozen-leaders-connections.md) | A frozen leader kept all of the role's connections |
| [TC1, TC2, TC7 and TC8](TC1-after-accept-loss.md) | After `accept-loss`, launches vanish or run twice. |
| [TC4 and TC5](TC5-saved-tables-were-overwritten.md) | `place retire --drop-tables` overwrote the only copy of dropped rows. |
| [TC6](TC6-a-retirement-that-saved-nothing.md) | `place retire --drop-tables` exited 0 and saved nothing. |
| [TC9](TC9-an-audited-place-was-given-up.md) | `declare-lost` without `--force` gave up a place that served its tables. |
| [TE1](TE1-a-stream-closed-twice.md) | A copied stream was flushed twice |
| [TE2](TE2-join-overwrote-own-settings.md) | `join` overwrote the caller's own settings |
| [TE3](TE3-a-display-took-other-members.md) | A set display took another's members |
| [TE4](TE4-deferred-checks-ran-early.md) | A deferred trigger lost its deferred checks |
| [TE5](TE5-json-values-were-not-what-they-showed.md) | Values read from JSON were not what they showed |
| [TE6](TE6-a-reset-session-showed-the-last-agent.md) | A reset session still showed the last agent |
| [TE7](TE7-an-outage-failed-a-repeatable-call.md) | A short outage failed a repeatable call |
| [TE8](TE8-a-planner-setting-slowed-later-agents.md) | One block's planner setting slowed later agents |
| [TE9](TE9-a-reader-was-watched.md) | A wrapper that only read was watched |
| [TE10](TE10-a-hop-searches-the-callers-heap.md) | A hop with an open stream searches its caller's heap |
| [TF8](TF8-a-large-row-stopped-the-cluster.md) | Replacing a row of over 256 bytes stopped every leader in turn. |
| [TG12](TG12-close-refuses-a-null-body.md) | `close` refused a body of `null` or of a line end. |
| [TH1 to TH4](TH1-gaps-in-the-rule-for-cleanup.md) | The first rule for cleanup had gaps. |
| [TH6](TH6-the-only-copy-during-node-add.md) | `node add` on a lone node with one bad bit set the only copy aside. |
| [US2](US2-hold-drops-the-undo.md) | `--on-failure hold` dropped the undo in a `finally`, and nothing could run it. |
| [US3](US3-cancel-interrupts-the-undo.md) | `cancel` interrupted the undo in a `finally`. |
| [US5](US5-a-frame-resumes-at-another-call.md) | `retry --code` resumes at another call |
| [US9](US9-one-object-becomes-two.md) | `retry --code` splits one object into two |
| [US10](US10-check-missed-a-child.md) | `results --check --csv` passed a launch whose child had failed. |
| [US11](US11-silent-in-the-pause.md) | `results --wait` did not say that the cluster was paused. |
| [US12](US12-numbers-renames-a-column.md) | `--numbers qty` renamed the column `Qty` |
| [TF1](TF1-library-fields-change.md) | `retry --code` breaks an older library's instances |
| [TF2](TF2-old-frames-of-the-library.md) | An agent of ca691e6b could not take new code inside `items()` or `travel` |
| [TF3](TF3-changed-decorators.md) | `retry --code` ignores a changed decorator of a running function |
| [TF4](TF4-remote-loops-side-by-side.md) | Two remote loops side by side read row by row |
| [TF5](TF5-equal-buckets-shift.md) | a new first bucket takes another's amounts |
| [TF6](TF6-reused-names.md) | a name that is used again resets or swaps state |
| [TF7](TF7-corrected-defaults.md) | a nested function keeps a default that was corrected |
| [TF9](TF9-items-ran-out-of-fuel.md) | `items()` ran out of fuel on a node of ca691e6b |
| [TF10](TF10-a-load-dropped-apostrophes.md) | A CSV load dropped apostrophes inside cells |
| [TG1](TG1-waiters-keep-the-turns.md) | Large agents that updated one row starved the holder of its lock. Eight of 60 ended in a minute. |
| [TG2](TG2-a-waiting-commit-holds-a-binding.md) | A commit that waited for a standby held up a new binding, and an unbinding, for ever. |
| [TG3](TG3-a-slow-database-keeps-the-turns.md) | A slow database held up a block on another for 19 s. |
| [TG4](TG4-a-kill-waits-after-a-restart.md) | After a restart, a kill ended no agent that waited for a dead database. |
| [TG5](TG5-another-database-at-one-address.md) | After an unbinding, a different database was taken for the former one, and a loss was reported. |
| [TG6](TG6-a-rebuilt-database-that-was-only-read.md) | A database that agents only read needed `resource resume` after each rebuild. |
| [TG7](TG7-a-second-binding-checks-nothing.md) | A second `bind` accepted an unusable role, and made no schema. |
| [TG8](TG8-a-name-unbound-before-the-upgrade.md) | A name that was unbound in format 13 still got other idempotency keys after a restore. |
| [TG10](TG10-a-second-place-spoils-a-restore.md) | A place that has committed nothing in a shared database creates the schema there while its dump is still to be loaded. `pg_restore` then exits 1, and the agent fails in the empty database. |
| [TG11](TG11-a-cancel-rolls-back-an-undo.md) | A plain `cancel` rolled back a statement that was under way, even an undo. |
| [CO1](CO1-a-held-key-cancelled-a-batch.md) | A held key cancelled a whole batch |
| [CO2](CO2-a-link-opened-another-owners-batch.md) | A link opened another owner's batch of the same name |
| [CO3](CO3-cancelled-beside-done.md) | The console said "Cancelled." of a launch that was done |
| [CO4](CO4-old-launches-under-live.md) | The list of launches went out of date under the badge Live |
| [CO5](CO5-a-held-child-was-taken-for-main.md) | A held child was taken for `main` |
| [CO6](CO6-search-and-spaces.md) | Search missed a launch whose batch had a space in its name |
| [CO7](CO7-agents-and-launches-under-one-label.md) | Agents and launches were counted under the same labels |
| [TI1, TI2 and TI4](TI1-cancelled-between-two-rounds.md) | The fixes of TH1 and TH2 skipped undos. |
| [TI3](TI3-a-deferred-trigger-is-refused.md) | A deferred trigger that grants on a schema, or defines a function, is refused. |
| [TJ1](TJ1-cancelled-in-the-middle-of-a-round.md) | The fix of TI1 cut off the rest of a loop's round. |
| [TK1](TK1-one-cleanup-runs-into-the-next.md) | `cancel` does not end a loop in which one cleanup runs straight into the one that waits. |
| [G1b](G1b-the-log-took-the-room-for-flushes.md) | The log took the space that flushes needed |
| [CN5b](CN5b-a-crash-repeated-a-foreign-write.md) | A write to a foreign table was repeated if the database crashed between the foreign server's commit and its own. |
| [CN9b](CN9b-json-null-and-strings-changed.md) | JSON's `null` became SQL's `NULL` when it was read and written back, and a JSON string that spelled an object became that object. |
| [CN10b](CN10b-calls-that-never-ended.md) | A function that always raised 40001, and a statement that crashed the database, were tried for ever. |
| [K18](K18-a-burst-outruns-the-backlog-report.md) | A burst of launches reaches a slow place before it reports its backlog |
| [KN1](KN1-a-left-out-machine-imposed-its-map.md) | A left-out machine erased a place and revived a token |
| [KN1b](KN1b-half-of-a-pair.md) | Forcing out one of two nodes stopped every place without a word |
| [KN1c](KN1c-an-edit-that-only-two-disks-had.md) | An edit of the map is lost with the only two disks that had it |
| [KN2](KN2-an-image-of-the-first-machine.md) | An image of a grown cluster's first machine confirms an old client's writes |
| [KN3](KN3-a-read-founded-the-cluster-again.md) | A mere `table dump` founded an empty cluster again |
| [KN5](KN5-a-lone-node-on-a-lying-disk.md) | A lone node started in silence after its disk had dropped synced writes |
| [KN6 and TC3](KN6-copied-disks-were-believed.md) | Copied disks lost a row, and nothing halted |
| [KN7 and KN23](KN7-what-two-losses-take.md) | What cannot be known once the disks are gone. |
| [KN9](KN9-rows-dropped-unseen.md) | Retiring with `drop_tables` over HTTP lost rows that were confirmed after the request. |
| [KN10](KN10-a-retraction-went-with-its-container.md) | A new container took a stale watermark for exact |
| [KN24](KN24-counts-that-differed.md) | Converted states of a cluster with lost places had other byte counts. |
| [KN27](KN27-the-authority-vouched-for-any-site.md) | A browser that trusted `ca.pem` trusted it for every site. |
| [KN28](KN28-a-backup-held-secrets.md) | A backup held the secrets of bound services. |
| [KN30](KN30-a-removed-machine-got-a-token.md) | A removed machine was sent a new token. |
| [KN34](KN34-the-old-token-and-plain-http.md) | The old operator's token stays valid, and loopback takes plain HTTP. |
| [KN35](KN35-nodes-that-share-memory.md) | Nodes counted on more memory than they shared. |
| [KN36](KN36-restarts-every-ten-minutes.md) | An owner could restart a node every ten minutes. |
| [KN37](KN37-a-loss-loads-every-outcome.md) | The loss of a place brought all its outcomes into memory at once. |
| [KN38](KN38-a-starved-node-misses-a-healing.md) | A node that was short of CPU did not notice a healing |
| [KN39](KN39-full-places-in-a-ring.md) | Full places can wait for each other for ever. |
| [KN48](KN48-slow-tidying.md) | An idle node kept its log and its cache. |
| [LS1](LS1-a-late-request-accepted-a-later-loss.md) | A late request accepted a loss that nobody had seen. |
| [LS2 and TN8](LS2-a-late-retry.md) | A late `retry` gave launches code that they were not meant to get. |
| [OP5](OP5-a-founding-waited-for-an-absent-machine.md) | A restore or a founding never ended while one machine was absent |
| [RI1](RI1-early-exits.md) | `rotate-certificates finish` and `upgrade finalize` exited 0 too early. |
| [RI2](RI2-a-readers-tables-and-a-lost-certificate.md) | A reader got more tables than its owner, and `node add` dropped a certificate that was needed. |
| [SS3b](SS3b-a-large-outcome-is-never-shown.md) | A large outcome was never shown. |
| [SS3c](SS3c-joined-results-count-as-memory.md) | Results on disk count as memory. |
| [ST6](ST6-damaged-data-left-no-room.md) | Damaged data that was set aside left no room for the repair |
| [TL4](TL4-remote-readers-wait-for-ever.md) | Agents that kept what they read from a remote table waited for ever. |
| [TL5](TL5-a-silent-home-holds-up-other-launches.md) | A place that was down held up launches that had nothing to do with it. |
| [TL6](TL6-pairs-that-trade-messages.md) | Pairs of agents that traded large messages all but stopped. |
| [TM4](TM4-short-waits-for-locks.md) | Several short waits for locks failed a statement with 57014, although one long wait did not. |
| [TM5](TM5-a-certificate-of-version-1.md) | A database with a certificate of X.509 version 1 could not be bound, even without verification. |
| [TM6](TM6-a-self-signed-certificate.md) | A self-signed certificate from `openssl req -x509` was refused as `ca`, so a `password` login over TLS could not be bound. `verify-ca` also checked the name, and `channel_binding=require` always failed. |
| [TM7](TM7-hidden-catalogs.md) | In a database that hid `pg_locks` or `pg_proc` from the role, every insert failed, or nothing connected. ca691e6b worked there. |
| [TM10](TM10-a-pause-failed-a-query.md) | A node that was paused for just over the binding's timeout failed a correct query with a large result. |
| [TM13](TM13-prepare-s1.md) | SQL's `prepare s1 as …` failed its transaction. ca691e6b committed it. |
| [TM14](TM14-a-log-message-failed-its-statement.md) | In an SQL_ASCII database, `raise log` with bytes that are not UTF-8 failed its statement. With `array_nulls = off`, `None` in a list became `'NULL'`. |
| [TN1](TN1-the-other-branch.md) | `retry --code` went on in a branch that the agent had not taken |
| [TN2](TN2-a-total-that-moves.md) | `retry --code` reset a total that had moved |
| [TN3](TN3-replaced-code.md) | `retry --code` ran on in code that the correction had replaced |
| [TN4](TN4-a-new-line-taken-for-a-renaming.md) | A new line was refused as a renaming |
| [TN5](TN5-one-fix-on-both-sides.md) | One fix on both sides of a hop was refused |
| [TN6](TN6-moved-through-a-helper.md) | A statement that moved past the wait through a helper was doubled or skipped |
| [TN7](TN7-a-running-default.md) | A corrected default of a running function was ignored |
| [TN10](TN10-woken-in-the-pause.md) | Work that was woken in a restored cluster's pause ignored `cancel` |
| [TN11](TN11-an-older-librarys-objects.md) | An agent of ca691e6b with a decimal context or a stream took no new code |
| [TN12](TN12-no-time-for-a-backup.md) | A lone node that meets damage while it shrinks its log exits at once |
| [TO1](TO1-an-older-file-was-shut-out.md) | One dead node shut out clients with an older file (TO1) |
| [TO2](TO2-a-second-node-shut-out-owners.md) | Adding a second node shut out owners (TO2) |
| [TO3](TO3-status-said-that-no-node-answers.md) | `status` said that no node answers, while two did (TO3) |
| [TO4](TO4-slow-calls-in-a-cut-off-region.md) | Calls took seconds in a cut-off region (TO4) |
| [TO5](TO5-a-new-host-was-another-cluster.md) | Python took a new loopback host for another cluster (TO5) |
| [TO7](TO7-a-rotation-went-by-a-stale-map.md) | A rotation went by a stale map (TO7) |
| [TP1](TP1-a-finished-round-refunded.md) | `cancel` refunded a round that had finished |
| [TP2](TP2-a-handler-spelt-otherwise.md) | `cancel` missed a round's handler unless that said `except Cancelled` |
| [TP3](TP3-plain-fixes-refused.md) | `retry --code` refused plain fixes as renamings |
| [TP4](TP4-an-unrelated-store.md) | An unrelated store blocked a corrected setting |
| [TP5](TP5-run-taken-for-unrun.md) | `retry --code` took code that had run for unrun |
| [TP6](TP6-a-limit-burns-fuel.md) | A raised recursion limit burned a step's fuel |
| [TP7](TP7-a-childs-first-step.md) | A child's first step had no recursion limit |
| [TP8](TP8-an-except-in-the-cleanup.md) | A bare `except` inside a cleanup made `cancel` cut a round, or never end the loop |
| [CK1](CK1-an-outage-failed-a-large-agent.md) | An outage of its place's largest node failed a correct agent. |
| [CK3](CK3-a-drop-failed-a-retirement.md) | Dropping or creating any table failed a retirement's save, or began it again. |
| [CK4](CK4-a-save-waited-for-other-programs.md) | A retirement's save waited for everything that other programs had written. |
| [CK5](CK5-a-command-kept-asking-a-cut-off-node.md) | A command kept asking the one node that was cut off. |
| [CN10c](CN10c-more-calls-that-never-ended.md) | A response that always ended early, and a deferred trigger that crashed the database or ended its session, were tried for ever. |
| [CN10d](CN10d-a-foreign-conflict-never-ended.md) | A conflict that a function at a foreign server always raised was tried for ever. |
| [G1c](G1c-places-waited-for-each-others-disks.md) | Places overfilled their disks together, and then waited for each other. |
| [KN12b](KN12b-another-input-with-the-same-first-id.md) | Another input with the same first id stood for an unfinished launcher |
| [OU9](OU9-a-repeat-returned-its-own-conflict.md) | An idempotent call returned 409 although it had its effect. |
| [OU10](OU10-a-set-was-sent-as-its-repr.md) | A set, a range or a dict's view in `params=` was sent as its `repr`, and `Response.json()` raised a plain `ValueError`. |
| [RM1](RM1-steps-ran-beside-a-huge-record.md) | Steps ran in vain beside the copies of a huge record. |
| [RM2](RM2-small-sleepers-woke-unpaced.md) | Small sleepers woke at all places at once. |
| [TE6b](TE6b-what-a-session-keeps.md) | A function's `setseed` fixed the random numbers of the next agent on its connection. |
| [TG3b](TG3b-large-blocks-shared-their-turns.md) | Blocks of over 16 MiB that waited for one database held up such blocks on all others. |
| [TL1](TL1-an-agent-ahead-of-its-place.md) | An agent that was ahead of its place hid later rows |
| [TL2](TL2-a-message-out-of-time-order.md) | A long step that only sent took effect out of order |
| [TL3](TL3-clocks-that-differ.md) | Rows appeared behind later ones if hosts' clocks differed |
| [TL7](TL7-stuck-gave-false-causes.md) | `stuck` gave false causes |
| [TM1](TM1-a-cell-of-two-lines-was-refused.md) | A cell of two lines before the place's column was refused |
| [TM2](TM2-an-address-was-refused.md) | A places file with an address of two lines was refused |
| [TM3](TM3-ditto-marks-hid-places.md) | Ditto marks hid places in a file with short rows |
| [TM8](TM8-a-held-main-hid-a-failed-child.md) | The console hid a failed child while `main` was held |
| [TM11](TM11-done-with-a-failed-child.md) | The console called a batch `done` although a child had failed |
| [TM12](TM12-an-old-error-after-a-retry.md) | After a retry, the console showed the old error as Live |
| [TM14](TM14-rows-passed-for-a-title.md) | Rows above a second header passed for a title |
| [TN9](TN9-verify-read-the-page-cache.md) | `backup --verify` read the page cache |
| [TO3b](TO3b-status-with-one-node.md) | `status` showed every node as down while one answered |
| [TO6](TO6-no-host-could-join-after-going-back.md) | After a rotation and going back, no new host could join |
| [TQ2, TQ3](TQ2-small-changes-fetched-large-values.md) | Small changes fetched large values with no bound. |
| [TQ4](TQ4-a-retry-kept-every-state.md) | `retry --code` kept every state that it had read. |
| [TQ5](TQ5-a-kill-waited-for-room.md) | `cancel --kill` waited for room. |
| [TQ6](TQ6-removed-nodes-kept-their-memory.md) | Removed nodes kept their share of a host's memory. |
| [TQ7, TQ8](TQ7-sleepers-waited-behind-an-overdraft.md) | Sleepers waited for an overdraft that could not end. |
| [TR1](TR1-a-foreign-write-still-committed-twice.md) | A foreign write committed twice if the database was cut off, or the node killed, just after the foreign server's commit. |
| [TR2](TR2-json-values-changed-in-lists-and-other-agents.md) | JSON's `null`, and strings such as `"7"`, changed when they went back in a list, or when another agent had read them. |
| [TR3](TR3-one-json-null-failed-later-statements.md) | After one JSON `null` in any result, correct statements with a `None` failed. |
| [TR7 to TR9](TR7-handlers-that-a-cancelled-loop-missed.md) | A cancelled loop of cleanups missed handlers, and a recursion went on |
| [TR10](TR10-a-live-launcher-was-given-up.md) | A live launcher that reached only one node was given up |
| [TR11](TR11-two-long-cells-were-refused.md) | A row with a cell of two lines on each side of its place was refused |
| [TR12](TR12-ditto-marks-beside-a-quoted-comma.md) | Ditto marks beside a quoted comma lost a row |
| [TR13](TR13-short-lock-waits-still-failed.md) | Short waits for locks still made a statement time out, if they came early, if no connection was free, or if `timeout` was over 384 s. |
| [TR14](TR14-a-failed-foreign-write-had-committed.md) | A foreign write whose commit was cancelled raised `SqlError`, although the foreign server had committed. |
| [TR15](TR15-a-short-conflict-failed-an-agent.md) | A function that asked for a retry for 13 s failed its agent. |
| [TR16](TR16-restricted-roles-stopped-working.md) | Three kinds of restricted role that worked with ca691e6b hung, or could not connect. |
| [TR17](TR17-an-exit-that-close-calls.md) | `cancel` cut an `__exit__` that `ExitStack.close()` had called |
| [TR18](TR18-a-cancelled-loop-of-failing-attempts.md) | A cancelled loop of failing attempts missed its handler, or never ended |
| [TR19](TR19-a-failed-agents-generators.md) | An agent that an exception ended left its generators open |
| [TR20](TR20-python-status-said-that-no-node-answers.md) | Python's `status()` said that no node answers, while three did |
| [TS1](TS1-files-put-back-in-place.md) | Files that were written over the originals were believed |
| [TS2 and TS7](TS2-a-move-halted-the-cluster.md) | Moving a stopped cluster halted it, and then failed launches |
| [TS3 and TS10](TS3-sound-nodes-of-an-abandoned-history.md) | Sound nodes were shut out, or deleted a place unsaved |
| [TS4](TS4-dropped-tables-filled-the-disks.md) | Dropped tables filled three disks every 10 s |
| [TS5](TS5-a-description-of-an-abandoned-history.md) | The operator's `cluster.json` blocked `node add` after the nodes were put back |
| [TS6](TS6-a-restart-before-the-founding.md) | A founding stalled if a node had restarted before it |
| [TS8](TS8-two-places-forgot-one-agent.md) | An agent ran twice after two places had forgotten it |
| [TS9](TS9-an-audit-in-format-13.md) | Before `upgrade finalize`, an audit let an agent vanish |
| [TT1](TT1-a-block-lost-its-lock.md) | A block lost the lock that it had taken, and its next `set local` raised 55P03. |
| [TT2](TT2-writes-needed-plpgsql.md) | A plain `insert` raised "permission denied for language plpgsql". |
| [TT3 to TT5](TT3-gaps-in-the-order-of-times.md) | Gaps in the order of `now()` |
| [TT6](TT6-a-sorted-csv-still-lost-rows.md) | A sorted CSV file still lost rows |
| [RE1](RE1-a-function-taken-for-a-class.md) | A function that named `__qualname__` was not checked for renamings |
| [RE2](RE2-a-total-moves-to-its-class.md) | A total that moved from an instance to its class was reset |
| [TR4](TR4-a-setting-is-overwritten.md) | New code overwrote a setting that the agent had chosen |
| [TR5](TR5-more-forgotten-defaults.md) | A corrected default was still ignored |
| [TR6](TR6-harmless-corrections-refused.md) | Harmless corrections were refused |
| [853](853-two-nodes-got-one-name.md) | Two `node add` commands gave out one name |
| [862](862-the-console-left-things-out.md) | The console left things out, and its estimates were early |
| [DS21](DS21-an-expired-tokens-tables.md) | new code reached the tables of an expired token |
| [LA5](LA5-five-silent-differences.md) | five corners differed silently from CPython |
| [PR21](PR21-what-an-administrator-has-set-up.md) | The driver overrode or ignored what a database's administrator had set up. |
| [UE1](UE1-a-waiting-call-came-into-doubt.md) | A call that waited for its service came into doubt |
| [UF1](UF1-one-edit-with-two-effects.md) | One edit with two effects got past `retry --code` |
| [UF2](UF2-an-older-undo-was-cut.md) | `cancel` cut an undo that release 0.3 had started |
| [UG1](UG1-sound-nodes-waited-for-each-other.md) | Sound nodes may wait for each other's word for ever (not shown) |
| [UG2](UG2-an-earlier-bookmark-halted-a-move.md) | A bookmark from before a move halted the move back |
| [UG3](UG3-up-stopped-the-nodes-that-found-needs.md) | `cluster up` stopped the nodes that `cluster found` needs |
| [UH1](UH1-a-second-look-at-the-drivers-and-csv.md) | Some foreign writes still committed, and three kinds of value changed silently. |
| [UJ1](UJ1-stored-agents-lost-rows-to-the-still-clock.md) | Stored agents lost rows to the clock that stands still |
| [UJ2](UJ2-timeouts-held-up-sleepers.md) | A row of timeouts held up a place's sleepers and cancellations |
| [CI20](CI20-a-test-of-6321-syncs.md) | A test waited for 6,321 syncs in a row |
| [CI21](CI21-a-test-met-a-bug-of-0-3.md) | A test of upgrades could meet a bug of release 0.3 |
| [BK1](BK1-a-backup-over-a-slow-line.md) | A backup over a slow line never ends |
| [BK2](BK2-a-forgotten-token-kept-its-streams.md) | A forgotten token kept its streams |
| [BK3](BK3-a-reader-of-an-unknown-owner-got-every-table.md) | A reader of an unknown owner got every table |
| [BK4](BK4-two-backups-share-a-prefix.md) | Two backups to one prefix both exit 0 |
| [BK5](BK5-a-late-write-spoils-a-backup.md) | A late write spoils a backup that exits 0 |
| [BK6](BK6-a-backup-that-gives-up-leaves-an-object.md) | A backup that gives up leaves an object |
| [BK7](BK7-a-backup-founds-a-cluster.md) | `backup` founds an empty cluster |
| [BK8](BK8-a-history-across-finalize.md) | A history that spans `finalize` lacks visits, and says that it is complete |
| [BK9](BK9-place-add-stops-a-restore.md) | `place add` stops a restore for ever |
| [BK10](BK10-an-old-agent-rounded-json.md) | After the upgrade, an agent of 0.3 rounded a JSON number |
| [BK11](BK11-a-stores-own-certificate.md) | A store's self-signed certificate is refused |
| [BK12](BK12-a-backup-destroys-an-earlier-one.md) | A backup destroys an earlier one that the listing does not show |
| [BK13](BK13-a-repeat-after-an-upgrade.md) | After an upgrade, the repeat of a launch was a conflict |
| [BK14](BK14-a-sleep-through-a-restore-looks-short.md) | A sleep through a restore looks short. |
| [BK15](BK15-a-new-token-got-the-old-mark.md) | A new token got the mark of an old format |
| [BK16](BK16-an-old-node-committed-a-mixed-list.md) | A node of 0.3 committed a list that both releases refuse |
| [BK17](BK17-one-conflict-ends-a-backup.md) | One 409 `OperationAborted` ends a backup |
| [CA1](CA1-a-cancelled-child-is-never-held.md) | After `handle.cancel()`, a child is never held. |
| [CA2](CA2-cancelling-a-held-child-erases-its-failure.md) | Cancelling a held child erases its failure. |
| [CA3](CA3-held-with-half-a-step-committed.md) | An agent is held although its failing step has committed. |
| [CA4](CA4-a-programs-own-unsupported-stops-its-launch.md) | A program's own `Unsupported` stops its launch. |
| [CA5](CA5-history-takes-a-copy-in-doubt-for-the-agent.md) | `history` took an old copy in doubt for the agent. |
| [CA6](CA6-a-cancelled-launch-ended-before-the-cancel.md) | A cancelled launch is said to have ended before the cancel. |
| [CA7](CA7-inner-agents-of-full-places-wait-for-ever.md) | Inner agents of full places wait for each other for ever. |
| [CA8](CA8-cancel-cuts-an-undo-that-was-held.md) | `cancel` cuts short an undo that was held in its first step. |
| [CA9](CA9-a-server-is-closed-in-a-cleanup.md) | A server is closed in the middle of a cleanup. |
| [CA10](CA10-new-code-cannot-join-a-cancelled-child.md) | New code cannot join a child that was cancelled. |
| [CA11](CA11-two-children-have-one-id.md) | Two children have one id. |
| [CA12](CA12-a-delivered-message-is-refused-after-a-loss.md) | The repeat of a delivered message is refused after a loss. |
| [CA13](CA13-a-loss-makes-old-launches-new.md) | A loss makes old launches new. |
| [CB1](CB1-five-minutes-earlier-is-later.md) | A negative `timedelta` is an hour off after the clocks change |
| [CB2](CB2-digits-rounded-into-numeric.md) | A number's digits are rounded to 15 on their way into a `numeric` column |
| [CB3](CB3-the-client-cuts-a-data-file.md) | The Python client cuts a data file at 24 MiB |
| [CB4](CB4-an-editable-package-counts-as-missing.md) | An editable package, or one with an `.egg-info`, counts as not installed |
| [CB5](CB5-four-small-differences.md) | Four programs differ from CPython with no `Unsupported` |
| [CB6](CB6-a-raised-25006-is-tried-for-ever.md) | A transaction is tried for ever if a function raises 25006 |
| [CB7](CB7-a-lock-timeout-is-ignored.md) | A transaction's own `lock_timeout` is ignored in two cases |
| [CB8](CB8-rows-over-a-slow-link.md) | A query whose rows outlast the timeout on their way is tried for ever |
| [CB9](CB9-an-empty-folder-does-not-exist.md) | An empty folder of a package does not exist for its agent |
| [CB10](CB10-a-deferred-exclusion-has-another-path.md) | A deferred exclusion constraint is checked with the driver's `search_path` |
| [CC1](CC1-a-loss-deletes-another-places-saved-rows.md) | Giving up a place deletes the saved rows of another. |
| [CC2](CC2-a-rotation-revokes-another-operators-token.md) | `token rotate` revokes another operator's token. |
| [CC3](CC3-places-leave-their-named-hosts.md) | Places left the hosts that were named for them. |
| [CC4](CC4-a-revocation-misses-a-token.md) | `token revoke OWNER` leaves a token valid if one node's clock is fast. |
| [CC5](CC5-an-old-keeper-overwrote-its-copies.md) | A keeper that went on from an old disk brought back a deleted schedule |
| [CC6](CC6-a-restore-of-many-programs-never-ends.md) | A backup with many programs cannot be restored on fewer nodes |
| [CC7](CC7-a-missed-tick-is-refused-after-two-losses.md) | A tick that waits out the loss of two places fails with part of its night. |
| [CC8](CC8-a-finished-tick-hangs-after-a-panel-is-lost.md) | After a panel is lost, the readers of a finished tick wait for ever. |
| [CC9](CC9-the-copies-of-schedules-share-their-nodes.md) | Two dead nodes take every schedule, in the cluster of the guide's own example. |
| [CC10](CC10-labels-go-with-two-places.md) | A launch loses its labels with its home and its registrar, although replicas of both survive. |
| [CC11](CC11-a-forced-removal-waits-for-a-false-leader.md) | `node remove --force` waited for ever for a place that was beyond repair. |
| [CN10e](CN10e-conflicts-and-crashes-of-its-own-making.md) | A transaction that conflicted with itself, or stopped its server, was tried for ever |
| [CSV1](CSV1-a-key-twice.md) | A CSV file with one key twice loses a row, and exits 0 |
| [DK1](DK1-a-member-that-was-nobodys-neighbour-never-rejoined.md) | A member that was nobody's neighbour never rejoined |
| [DK2](DK2-an-old-disk-admitted-a-revoked-operator.md) | An old disk admitted a revoked operator |
| [DK3](DK3-a-confirmed-pause-was-undone.md) | A confirmed `pause` or `delete` was undone by a loss |
| [DK4](DK4-a-removed-ally-and-an-old-disk-served-a-second-copy.md) | A removed ally and an old disk served a second copy of a place |
| [DK5](DK5-two-members-waited-for-each-others-word.md) | Two members waited for each other's word |
| [DK6](DK6-a-kill-during-a-start-voided-the-bookmark.md) | A kill during a start voided the bookmark |
| [DK7](DK7-a-start-on-a-full-disk-exited.md) | A start on a full and damaged disk exited |
| [DN1](DN1-ask-again-booked-twice.md) | `retry --ask-again` booked an order twice |
| [DN2](DN2-a-restored-call-timed-out.md) | After a restore, calls that had been made raised `TimeoutError` |
| [DN3](DN3-the-rate-after-an-outage.md) | The rate was exceeded after a network outage |
| [DN4](DN4-a-compressed-response-on-an-old-node.md) | A compressed response failed while a node of 0.3 led |
| [DN5](DN5-a-list-of-dicts-was-nested.md) | A list of dicts was nested instead of appended |
| [DN6](DN6-a-trigger-stopped-a-database.md) | A deadline in a slow trigger stopped a whole database |
| [DN7](DN7-an-upload-after-a-kill.md) | A request was still uploaded after its call was killed |
| [DN8](DN8-a-silent-first-address.md) | A silent first address hid a service's second |
| [DN9](DN9-a-cancel-made-an-undos-failure-final.md) | Cancelling a cleanup's agent made its failure final |
| [DN10](DN10-a-failover-forgot-retry-after.md) | A failover forgot the `Retry-After` of a repeat |
| [DN11](DN11-two-json-parameters-beside-a-third.md) | Two JSON parameters were refused beside a third |
| [DN12](DN12-stuck-gave-no-reason.md) | `stuck` did not say why a call at another place waited |
| [DN13](DN13-a-partitions-trigger-unchecked.md) | A partition's deferred trigger ran unchecked on PostgreSQL 13 and 14 |
| [DN14](DN14-a-migration-hid-a-foreign-table.md) | A migration hid a foreign table from the check |
| [KB6](KB6-two-guesses.md) | Two guesses: a range of surrogates, and the payload of a NaN |
| [KB16](KB16-a-timeout-blames-the-places.md) | `backup --timeout` blames places when the store has stalled |
| [KB26](KB26-a-schedules-alarms-could-be-silent.md) | A schedule's alarms could be silent |
| [KN25b](KN25b-a-password-for-any-local-server.md) | A password went in clear to whoever listened on a loopback port |
| [KN30b](KN30b-a-removed-machine-is-sent-an-older-token.md) | A removed machine is sent an older token |
| [LM1](LM1-failed-launches-with-children.md) | Failed launches with children in cleanup killed every node |
| [LM2](LM2-kept-batches.md) | A few hundred kept batches killed every node |
| [LM3](LM3-failures-slow-a-large-cluster.md) | Failures with one child each slowed a cluster of 600 places fortyfold |
| [LM4](LM4-one-launch-cancels-its-children.md) | One launch that cancelled its children put every node into a loop of crashes |
| [LM5](LM5-waiting-readers.md) | A few hundred waiting readers killed a node |
| [LM6](LM6-join-with-a-timeout.md) | `join(timeout=)` made a fan-out quadratic |
| [LM7](LM7-failed-children-of-waiting-launches.md) | Failed children of waiting launches killed every node |
| [LM8](LM8-forgotten-names.md) | After a few thousand forgotten batches, no launch was ever accepted again |
| [LM9](LM9-too-many-labels.md) | Launches with too many labels killed the node that should refuse them |
| [LM10](LM10-thousands-of-places.md) | A small night over 5,000 places killed every node |
| [LM11](LM11-a-read-keeps-what-it-reads.md) | Reading the results of many held launches killed nodes |
| [LM12](LM12-stuck-stalls-sleepers.md) | `stuck` stalled an idle cluster of sleepers, and called its places silent |
| [LM13](LM13-a-lagging-node.md) | A node that had fallen behind did nothing else for a minute |
| [OP5b](OP5b-a-kill-during-a-founding-waited-for-an-absent-machine.md) | A kill during a founding made it wait for an absent machine |
| [OV1](OV1-deadlines-under-overload.md) | Under steady overload, no call with a deadline was answered |
| [PY1](PY1-eval-saw-other-variables.md) | `eval` and `exec` saw other variables than in CPython |
| [PY2](PY2-rows-keyed-by-the-time-overwrite-each-other.md) | Rows that one step keys by the time overwrite each other. |
| [PY3](PY3-an-edit-of-a-shared-function.md) | `retry --code` took an edit of a function that a writer and a reader share |
| [PY4](PY4-str-dropped-a-subclass.md) | `str()` dropped the subclass that a method returned |
| [PY5](PY5-a-constant-with-hidden-readers.md) | `retry --code` took a changed constant that two defaults, a closure or a package read |
| [PY6](PY6-swapped-imports-and-changed-data.md) | `retry --code` took a swapped import or a changed data file for no edit |
| [PY7](PY7-a-class-with-del.md) | A package's class with a `__del__` could not be made again, and lost its signature |
| [PY8](PY8-an-empty-environment.md) | A `ChainMap` over `os.environ` silently gave the default |
| [PY9](PY9-a-key-shipped.md) | An installed module shipped the files of an unrelated package of the program's |
| [PY10](PY10-a-fork-beside-a-call.md) | A process that was forked beside a thread's call could never use the client |
| [PY11](PY11-the-signature-of-map.md) | `inspect.signature(map)` was empty |
| [PY12](PY12-listing-builtins.md) | Listing `builtins` gave the machine's private names, and no classes |
| [PY13](PY13-valid-calls-raised.md) | Valid calls of stand-ins raised ordinary errors |
| [PY14](PY14-a-decorated-init.md) | A decorated `__init__` got the instance in place of its arguments |
| [RA1](RA1-a-later-step-sees-older-rows.md) | A later step sees older rows. |
| [RA2](RA2-a-step-misses-writes-from-before-its-time.md) | A step misses writes from before its time. |
| [RA3](RA3-receive-times-out-before-a-message-sent-in-time.md) | `receive` times out before a message that was sent at the home in time. |
| [RA4](RA4-a-write-through-resource-at-its-own-place-lands-late.md) | A write through `resource()` at its own place lands late. |
| [RA5](RA5-perf-counter-misses-a-sleep-after-a-hop.md) | `perf_counter` misses a sleep after a hop. |
| [RA6](RA6-a-paused-replica-makes-later-sleeps-late.md) | A paused replica makes later sleeps late. |
| [SD1](SD1-no-lines-after-a-lost-child.md) | A plan that outlived a lost child launched nothing more, and was done |
| [SD2](SD2-a-fast-clock-forgot-results.md) | One fast clock forgot every kept result |
| [SD3](SD3-no-ticks-after-a-fast-clock.md) | After a fast clock was mended, a schedule never ticked |
| [SD4](SD4-a-repaired-night-was-forgotten.md) | `--keep` forgot a repaired night as soon as it ended |
| [SD5](SD5-kill-spared-the-plan.md) | `cancel --kill` did not kill a plan |
| [SD6](SD6-done-while-its-launches-ran.md) | After a failover, a tick was done while its launches ran |
| [SD7](SD7-a-dropped-step-lost-its-lines.md) | A plan that ran out of fuel lost its last lines |
| [SD8](SD8-lines-after-a-conflict.md) | Whether lines after a conflict were launched depended on timing |
| [SD9](SD9-a-tick-failed-as-its-place-retired.md) | A tick failed as its place began to retire |
| [SD11](SD11-close-and-forget-left-the-plan.md) | `close` and `forget` left a plan running, and blocked its schedule |
| [SD12](SD12-skip-dropped-missed-ticks.md) | With `--overlap skip`, an outage dropped the missed ticks |
| [SD13](SD13-a-repeated-tick-was-forgotten.md) | Repeating an old tick forgot a batch that was to be kept |
| [SD14](SD14-a-tick-at-a-dead-place.md) | A tick that came while its place was down failed at the loss |
| [SD15](SD15-lines-vanished-after-a-bad-one.md) | A plan's lines vanished after a bad one |
| [SD16](SD16-once-applied-twice.md) | A repeated change applied twice after 16 others |
| [SD17](SD17-waiting-lines-held-up-other-schedules.md) | Lines that waited for an offline depot held up every schedule |
| [SD18](SD18-many-plans-killed-each-node.md) | Twenty plans at once got each node killed for memory |
| [SD19](SD19-the-next-night-ran-beside-a-repair.md) | The next night started while the last was being repaired |
| [SD20](SD20-printed-text-forged-a-line.md) | Printed text could forge a line |
| [SD21](SD21-a-plans-child-failed-unseen.md) | A plan's child failed, and left no trace |
| [SD22](SD22-history-waited-for-a-silent-home.md) | `history` waited for ever while a launch's first place was down |
| [SD23](SD23-one-region-had-every-copy.md) | The loss of one of two regions deleted every schedule |
| [SD24](SD24-a-closed-tick-was-done.md) | A plan that `close` cut short was done after a failover |
| [SD25](SD25-forgotten-after-delete.md) | A restored cluster forgot the batches of a deleted schedule |
| [SD26](SD26-a-begun-tick-was-skipped.md) | A tick that had begun was skipped after a loss, and its readers hung |
| [TV2](TV2-the-last-node-to-stop-outdated-the-others.md) | The last node to stop outdated the others |
| [UR1](UR1-a-committed-block-counted-as-not-run.md) | `retry --code` took any edit of a `with` block that had committed |
| [UR2](UR2-an-imported-plan-was-ignored.md) | A `plan` from `import *` was ignored |
| [UR3](UR3-check-passed-a-failed-plan.md) | `results --check` exited 0 for a night whose plan had failed |
| [UR4](UR4-a-bucket-without-slashes.md) | `backup s3:bucket/x` writes a local folder |
| [UR5](UR5-the-night-writes-into-a-real-cluster.md) | The README's benchmark writes made-up stock into a real cluster |
| [UR6](UR6-the-manual-says-that-an-owner-can-drop-a-table.md) | The manual said that an owner can drop a table. |
| [UR7](UR7-a-rack-in-two-letter-cases-is-two-zones.md) | A rack in two letter cases was two zones. |
| [UR8](UR8-set-reset-other-options.md) | `set` silently reset the options that it was not given |
| [UR9](UR9-show-announced-a-used-tick.md) | `show` announced a tick that a trial run had used up |
| [UR10](UR10-a-decimal-arrived-as-a-float.md) | A `Decimal` that a plan yielded arrived as a float |
| [ZN1](ZN1-a-killed-batch-runs-on-in-a-cut-off-region.md) | A killed batch ran on in a region that was cut off. |
| [ZN2](ZN2-a-removal-leaves-two-replicas-in-one-region.md) | A removal left two replicas in one region, or on one host. |
| [ZN3](ZN3-the-old-replicas-of-a-lost-registry-answer.md) | The old replicas of a lost registry answered for a batch. |
| [ZN4](ZN4-a-repeat-does-not-count-beside-a-cut-off-region.md) | A repeat did not count while another region was cut off. |
| [ZN5](ZN5-finished-launchers-are-lost-with-their-keepers.md) | The ends of launchers were lost with their keepers. |
| [ZN6](ZN6-a-cancel-is-lost-with-a-registrys-outbox.md) | A cancellation was lost with a registry's outbox. |
| [ZN7](ZN7-the-guide-overstates-what-a-cut-off-region-spares.md) | The guide said that a cut-off region holds up no change to the cluster. |
| [ZN8](ZN8-batches-leaves-out-a-batch-that-has-only-a-launcher.md) | `batches` left out a batch that had only a launcher. |
| [console](console-silence-is-shown-as-an-answer.md) | The console showed silence and absence as answers. |
| [CE1](CE1-a-retry-becomes-a-cancel.md) | The retry of a cancelled child never runs its held step |
| [CE2](CE2-giving-up-commits-half-a-step.md) | `cancel` commits half of a held step |
| [CE3](CE3-two-steps-read-the-same-times.md) | Two ordinary steps of a place read the same times |
| [CE4](CE4-a-new-key-whose-absence-was-caught.md) | `retry --code` takes a dict's new key, although its absence was caught |
| [CE5](CE5-uses-that-the-check-does-not-count.md) | `retry --code` misses the uses of some changed values |
| [CE6](CE6-a-dicts-repr-calls-a-subclass.md) | A dict's `repr` calls the methods of a subclass of `str` |
| [CE7](CE7-a-keyword-loses-its-class.md) | A keyword loses its class |
| [CE8](CE8-no-builtins-on-an-older-node.md) | A new program finds no `int` in `vars(builtins)` on a node of release 0.4 |
| [CE9](CE9-steady-clocks-gain-on-each-round-trip.md) | `time.monotonic` gains two hosts' difference on each round trip |
| [CE10](CE10-an-owners-cancel-travels-only-by-hint.md) | An owner's cancel travels only by hint |
| [CE11](CE11-the-end-of-main-erases-a-held-failure.md) | The end of `main` erases a held child's failure |
| [CE12](CE12-steps-that-read-the-time-often-stall.md) | Steps that read the time thousands of times stall their place |
| [CE13](CE13-the-version-of-an-egg-info.md) | The version of an `.egg-info` is missed |
| [CF2](CF2-a-list-is-nested-in-an-array.md) | A list of dicts is nested in an array of JSON values |
| [CF3](CF3-a-float-is-still-rounded.md) | A long float is still rounded on its way to a `numeric` |
| [CF6](CF6-a-bulk-insert-runs-out-of-tries.md) | A bulk insert runs out of tries |
| [CF5](CF5-a-second-restore-forgets-the-repeats.md) | A second restore forgets the first one's repeats |
| [CF4](CF4-a-real-conflict-reaches-the-program.md) | A real conflict reaches the program |
| [CF1](CF1-a-deadline-never-gets-its-turn.md) | A call with a deadline never gets its turn |
| [CD1](CD1-a-cancellation-takes-no-way-round-a-cut-link.md) | A program's cancellation takes no way round a cut link |
| [CD2](CD2-two-dead-nodes-stop-every-schedule.md) | Two dead nodes stop every schedule, although the keeper serves |
| [CD3](CD3-skip-drops-the-ticks-of-an-outage-of-the-place.md) | `--overlap skip` drops the ticks of an outage of the schedule's place |
| [CD4](CD4-a-stored-plans-refused-lines-are-lost.md) | The refused lines of a schedule that release 0.4 has set are lost |
| [CD5](CD5-a-tick-starts-after-pause-or-delete.md) | A tick that waits for its place starts after `pause` or `delete` |
| [CD6](CD6-an-earlier-driver-forgets-a-refused-line.md) | A driver of release 0.4 forgets that a line was refused, and the tick is done |
| [CD7](CD7-one-wrong-clock-makes-a-tick-that-is-not-due.md) | One wrong clock makes a tick that is not due |
| [CF7](CF7-a-rerun-replaces-a-statement-timeout.md) | A block's rerun replaces its own `statement_timeout` |
| [CF8](CF8-two-spellings-get-no-node.md) | A cluster with the zones `a` and `A` can add a node to neither |
| [CF9](CF9-a-moved-node-hid-two-old-copies.md) | A moved node hid two old copies |
| [CF10](CF10-a-watermark-of-an-abandoned-history.md) | A watermark of an abandoned history held up every later start |
| [KB22](KB22-tokens-waited-for-a-lost-zone.md) | A change to the tokens waited for a lost zone |
| [DA1](DA1-a-long-float-changes-the-others.md) | A long float changes what the other floats of its statement store |
| [DA10](DA10-a-backlog-of-ticks-races-for-leave.md) | The ticks of a backlog race each other for their leave |
| [DA2](DA2-arithmetic-of-floats-becomes-decimal.md) | A long float's product with an integer is no longer that of floats |
| [DA3](DA3-a-bulk-insert-with-one-rate-is-refused.md) | A bulk insert that uses one long float in each row is refused |
| [DA4](DA4-a-short-float-rounds-a-long-one.md) | A short float or a NaN still rounds a long float |
| [DA5](DA5-a-batch-takes-its-siblings-turns.md) | A batch takes the turns of its owner's other batch |
| [DA6](DA6-a-tick-starts-after-a-revocation.md) | A tick that waits for its place starts after its owner's token is revoked |
| [DA7](DA7-a-tick-that-is-too-old-holds-up-the-others.md) | A tick that is past `--catch-up` still holds up the later ones |
| [DA8](DA8-overlapping-ticks-wait-before-finalize.md) | Before `finalize`, a waiting tick holds up others although they may overlap |
| [DA9](DA9-mended-clocks-make-a-past-tick.md) | Before `finalize`, clocks that have been mended make a past tick |
| [DB1](DB1-members-that-no-code-names.md) | `retry --code` misses the members that no function names |
| [DB2](DB2-the-programs-own-print.md) | `retry --code` takes the program's own `print` for the builtin |
| [DB3](DB3-differences-that-are-not-compared.md) | `retry --code` sees no difference in a logger's level, or in an alias |
| [DB4](DB4-a-held-caller-outlives-its-cancel.md) | A held caller goes on after its owner has given up |
| [DB5](DB5-an-attribute-vanishes-at-an-older-node.md) | An attribute vanishes at a node of release 0.4 |
| [DB6](DB6-the-vars-of-a-class-cannot-be-listed.md) | The `vars` of a class cannot be listed |
| [FN4](FN4-false-alarms-in-the-night.md) | The night raised false alarms |
| [KB9](KB9-a-sleeper-outlasts-the-doubt.md) | A restored agent sleeps for longer than the doubt lasts |
| [CF10](CF10-a-plain-refusal-counts-as-a-repeat.md) | After `--ask-again`, a call that was only ever declined raises `InDoubt` |
| [CF11](CF11-a-login-without-a-colon.md) | `https://token@host` sends a login that has no colon |
| [CF12](CF12-a-renamed-transaction-is-not-ended.md) | A block that sets `application_name` is not ended at its deadline |
| [CF9](CF9-a-third-times-three.md) | A long float beside a `numeric` is computed and compared as a decimal |
| [CK1b](CK1b-a-small-leader-kept-its-place.md) | A small leader kept its place, and failed a large agent |
| [DC1](DC1-status-outlasts-its-bound.md) | `status` can take 6.5 s |
| [DC2](DC2-a-waiting-tick-keeps-an-old-ceiling.md) | A waiting tick keeps an older token's lower ceiling |
| [EA1](EA1-a-past-loss-lets-one-depot-stop-every-schedule.md) | After a loss, one offline depot stops every schedule |
| [EA2](EA2-an-empty-batch-fails-after-a-loss.md) | After a loss, every empty batch fails `results` |
| [EA3](EA3-an-unknown-batch-succeeds-after-a-loss.md) | After a loss, the API says that an unknown batch has ended well |
| [EA4](EA4-status-overlooks-a-nearly-full-disk.md) | `status` overlooks a nearly full disk |
| [EB1](EB1-a-backup-sets-off-a-rewrite-that-fills-the-disk.md) | A backup sets off a rewrite that fills the disk |
| [EB2](EB2-deleted-rows-keep-their-space-at-a-busy-node.md) | Deleted rows keep their space at a busy node |
| [KB10](KB10-never-sent-yet-in-doubt.md) | A request that was never sent raises `InDoubt` |
| [KB23](KB23-a-deadline-waits-for-the-database.md) | After a failover, a deadline waits for a database that is down |
| [KB27](KB27-a-returning-node-got-a-detour.md) | The loss of a zone cost a write up to 4.6 s |
| [KB28](KB28-a-slow-service-counts-more.md) | A service that is slow to notice requests counts more than its `rate` |
| [KB8](KB8-effects-behind-a-foreign-view.md) | A read of a foreign view notifies, or writes on a third server |
| [OV2](OV2-overload-from-many-batches.md) | Under overload, calls with deadlines all time out if each has a batch of its own |
| [PR25b](PR25b-a-signed-certificate-with-only-a-common-name.md) | A signed certificate with no `subjectAltName` is refused |
| [SS22](SS22-forty-versions.md) | Forty versions of a program filled a node |
| [DC1](DC1-a-list-beside-a-loss-or-forget.md) | `list` could exit 0 with a part of a batch |
| [KB13](KB13-leftovers-were-not-marked.md) | Leftovers could come from a step that never took effect, and did not say so |
| [KB15](KB15-batches-counted-too-few-children.md) | `batches` counted too few failed children in old batches |
| [KB25b](KB25b-a-frozen-region-slowed-commands.md) | A frozen region slowed commands on other batches |
| [EC1](EC1-a-burst-stopped-a-large-cluster.md) | A burst of work stopped a cluster of 600 nodes |
| [EC2](EC2-arriving-agents-killed-a-depots-nodes.md) | Agents that arrived together got a depot's nodes killed for memory |
| [EC3](EC3-a-backlog-slows-the-busiest-depot.md) | A backlog slows the busiest depot of a large cluster |
| [ED9](ED9-a-gate-raced-with-its-own-storm.md) | A case's write raced with the load that it sets off |
| [EE1](EE1-EE2-more-of-retry-code.md) | # EE1 and EE2. `retry --code` refused three harmless corrections, and took four that mixed the programs |
| [EE3](EE3-a-label-passes-for-a-notification.md) | A foreign read is refused for a label or a table's rule |
| [EE4](EE4-a-loop-over-dir-stopped.md) | A loop over `dir(math)` stopped at `__loader__` |
| [EE5](EE5-a-block-strayed-across-finalize.md) | A block that committed before `upgrade finalize` failed after it |
| [EE6](EE6-a-shared-dict-loses-its-keys-classes.md) | A top-level dict loses the classes of its keys if it is a `__dict__` too |
| [EE7](EE7-a-deadline-slows-a-contended-row.md) | Transactions with a deadline queue for a row |
| [EE8](EE8-an-added-zip-file-counts-as-missing.md) | A zip file that the program adds to `sys.path` counts as missing |
| [EL1](EL1-wide-steps-delay-other-owners.md) | One owner's wide steps delayed another's, even once they were killed |
| [KB12](KB12-an-old-node-parses-a-bare-text.md) | A node of 0.3 takes a bare text in a read for JSON |
| [TQ8b](TQ8b-an-overdraft-at-other-places.md) | An agent waited for another owner's overdraft at other places |
| [EG1](EG1-a-shared-host-passes-for-small.md) | A restart of a large host with several nodes fails an agent |
| [EG2](EG2-going-back-links-every-version.md) | A node that goes back to release 0.4 is killed for memory |
| [EG3](EG3-an-old-node-gives-the-place-back.md) | A long step never ends while its only large node runs release 0.4 |
| [EG4](EG4-busy-versions-are-linked-again.md) | Agents crawl when more versions are busy than stay linked |
| [EG5](EG5-fewer-large-programs-fit.md) | A node takes fewer large programs than in release 0.4 |
