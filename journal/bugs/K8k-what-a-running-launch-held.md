# K8k. Salvage dropped what a running launch had at a lost place, other than the images of agents that its home knew

**How it showed.** With real processes, two of a home's three nodes were killed, and it was declared lost. A server at the home, whose `main` was alive elsewhere, was not reported at all, and its object was deleted with the
third replica. So were the value of a `main` that had returned while a child ran on, the reports of children that had failed, and all that the launch had printed. In a transcript, so was the end of an agent whose letter had yet to leave the lost place.

Who found it was not recorded.

**Cause.** A replica sent only the outcomes of launches that had ended, and the images of living agents. And a stand-in took the image of an agent that it did not know only if `main` was lost too.

**Fix.** A replica also sends the ends that are in its outbox and in the records of running launches (`State::last_states`). An end counts as newer than any image. A home takes the copy of an unknown agent whenever the launch has lost letters,
since its birth may have been among them. The output comes with a count of the letters that it covers, so that no line appears twice if a letter is sent again.

**Tests.** `what_only_the_record_of_a_running_launch_held_is_salvaged`, the two tests after it, and `what_a_running_launch_had_printed_is_salvaged_once_although_a_letter_is_sent_again`, in `transcripts/launches.rs`.

**Cost.** The formats of records, states and packets change. A replica that comes after the loss recovery improves the reports that exist, but adds no report and no output, because that would change an outcome (see [K8c](K8c-a-replica-that-returns-late.md)).
