# LM12. `stuck` stalled an idle cluster of sleepers, and called its places silent

**Who found it.** An independent tester (a model).

**How it showed.** With 900,000 waiting agents at 600 places, `stuck` held up writes for seconds, and then said that the places did not answer.

**The cause.** It asked all places at once, and each read thousands of agents in its own turn. A place whose pages took over 3 s in all counted as silent.

**The fix.** A sweep for waits asks for two pages a node at a time. A place that does not answer gives up its turn after 250 ms. One that keeps answering is read for up to two minutes, and the command waits for that.

**The test.** None of the project's own shows it, because it is a matter of speed. The tester's script does.

**What it cost.** `stuck` takes longer on a large cluster: with four nodes, 200 silent places add about 6 s (an estimate from those constants).
