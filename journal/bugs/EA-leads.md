# Leads on lost places, from recorded runs

An independent tester (a model) saw each of these once or twice, or only read it in the code. None has a case.

## Seen

- **`schedule show` can take a tick back from `done` or `failed` to `running`** while a place is silent. It was seen twice, during loss recoveries. `show` counts afresh but stores nothing, so a later partial count falls back to the stored stage.
- **A tick can fail as `Refused` without having run,** if its place is declared lost just after its batch is made. It was seen once. The page says that the successor runs it.
- **Once a registry is lost, an offline region stops a schedule that avoids it.** Its tick is counted at every place, so it stays `running`, and later ones wait. The known issues name only `results`, `cancel` and `forget`.
- **Loss recovery took up to 24 s with no fault,** and up to 57 s beside faults, where an idle cluster takes 1 to 2 s. The machine was short of CPU.
- **`declare-lost` takes about 9 s for each place** while the recovery waits for others that are dead. The 14 places of two nodes took over two minutes in turn.

## From reading

| lead | where |
|---|---|
| A lost place's stand-in is the next open place in any region, although a retiring place's successor is in its own. The lost place's batches then depend on that region. | `declare_lost` in `map/src/edit.rs` |
| If the stand-in of the schedules' keeper retires, its successor gathers the copies again, which needs every place. | `hand_over_schedules` in `place/src/state/schedules.rs` |
| A place that learns late of a `forget` ignores it for good if a loss recovery has just rebuilt a launch of that batch there. Three tries did not show it. | `close_batches` in `place/src/state/launches.rs` |
| After `accept-loss` of a plan's place, the plan may yield other lines under numbers that the driver has seen, and those are skipped. | `Lines::choose` in `server/src/http/schedules/lines.rs` |
| `status --wait` and `/v1/ready` do not wait for the registries, without which no launch is taken. | `ready` in `server/src/http/status.rs` |
| A witness that goes on after `accept-loss` may have forgotten that a launch was sent a message, and nobody tells it again. | `place/src/leader/audit.rs` |

**Not tried:** power cuts or PostgreSQL beside a loss, clocks that differ by over 2 s, revoked tokens under load, cuts between clients and nodes, and clusters of more than nine nodes.
