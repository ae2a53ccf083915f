# 146. Output is sorted by causal stamps

**The problem.** A home printed letters as they came. It does not see rows, so after an outage an outcome had `1 3 5 0 2 4` from two agents that took turns through a row (P1l).
After a loss it had `confirmed` without the `ordered` that led to it (P1i). Five fixes had each guessed the order from something else.

**The design.** Each place has a hybrid logical clock. A step that prints raises it, offers carry it, and the outcome is sorted by it (`place/src/agent/output.rs`).
A lost line's stamp is above that of its machine's last surviving letter, so the least such stamp divides `output` from `output_after_gap`.

| option | result |
|---|---|
| Make a letter wait behind earlier ones | Built and undone earlier ([P1l](../bugs/P1l-lines-of-several-agents-after-an-outage.md)). One cut-off place stalled unrelated agents. |
| Stamp every step | Not built. Every hop's record would hold a stamp. Only steps that print need to differ, so a cluster in which nothing prints records none. An offer still carries up to 8 bytes. |
| A plain Lamport clock | Not built. Lines that are minutes apart, or linked by a client, would be in no order. |
| Stream only what is certain, so that a stream is a prefix of its outcome | Not built. One sleeping child would hide all of `main`'s output until it woke. |
| Vector clocks on rows | Not built. It would order the stream too, but each row would name the letters before it. |

**Traps.**

- A child of `agent(f)` leaves before its caller's next letter announces it. So its birth has the stamp of the caller's *previous* letter.
- A reader's position refers to the order of arrival. An outcome that was reordered keeps that order as ranges, or the last reply would repeat some lines and skip others.
- A stamp never falls, and spreads everywhere. A host therefore does not use a clock that is over 2 s ahead of all that it has heard.

**A gain that we did not expect.** After a home is lost, the lines of several machines stay in `output` for as long as no letter is missing. Before, that held only for one machine.

**Cost.** A running launch keeps 32 bytes for each step that has printed. If a child is lost, all later lines are in `output_after_gap`, even if it printed nothing.

**What cannot be fixed** is L8b. If every copy of a line is gone with its agent, nothing shows that it existed. The outcome has `output_incomplete`, and no line in `output` follows from the lost one.
