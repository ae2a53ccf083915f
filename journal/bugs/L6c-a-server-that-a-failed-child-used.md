# L6c. A server that a failed child had only called was closed with no report

**How it showed.** `main` made a `ref([])`, and a child appended to it and then failed. The launch was `done`, and the list was in no report.

Who found it was not recorded.

**Cause.** [L6b](L6b-frames-behind-a-handler.md) reported servers only if the maker of one had failed.

**Fix.** The home notes which agents have called a server, and reports the servers if one of those has failed.

**Test.** `a_server_is_reported_if_its_maker_or_a_caller_has_failed`, in `transcripts/reports.rs`.

**Cost.** Such a launch has one more report for each of its servers. The format of states changes.
