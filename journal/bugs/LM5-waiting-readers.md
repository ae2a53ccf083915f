# LM5. A few hundred waiting readers killed a node

**Who found it.** An independent tester (a model).

**How it showed.** At 600 places on hosts of 1 GiB, 200 clients that waited for one batch's results killed their node.

**The cause.** A reader takes about 6 KiB for each home, and nothing reserved that. Every route that asks all places had the same shape.

**The fix.** `server/src/http/fan_out.rs` reserves before it makes the questions. Short questions wait their turn. Readers have an allowance of their own, and get `busy` beyond it, so they never hold up `cancel` or `forget`. With 600 readers a node, the largest had 236 MiB. A launch that is on its way now reserves 4 KiB and not 1, since its future alone has 2.8.

**The test.** `a_request_waits_for_those_that_hold_the_memory_and_each_answer_frees_its_part` tests the reservation. Only the tester's script shows the whole, since that needs a small host.

**What it cost.** On a host of 1 GiB, one owner can have about 22 readers of all 600 places at each node, and the operator 44. A reader beyond that is refused, although a few more used to work.

**What is left.** Readers of one batch do not share their questions.
