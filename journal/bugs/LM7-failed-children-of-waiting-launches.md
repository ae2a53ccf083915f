# LM7. Failed children of waiting launches killed every node

**Who found it.** An independent tester (a model).

**How it showed.** 300,000 launches that waited for a message after four children had failed killed every node of 1 GiB.

**The cause.** A batch listed the first failed children of every running launch in the header, although readers are shown 32.

**The fix.** From format 16 on it lists those of 32 launches, and the switch drops the rest. Before that, they count as header.

**The test.** `the_header_lists_the_failed_children_of_only_a_few_running_launches`, in the transcripts.

**What it cost.** The examples are those of the first launches to fail, and no longer those with the least ids. The counts are unchanged.
