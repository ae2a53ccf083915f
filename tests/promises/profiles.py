"""The shapes of run. `acts` and `faults`, if given, limit what `episodes.py` and `storm.py` choose from."""

DISKS = ["wipe", "wipe_strangers", "roll_back", "tempt", "kill_all_and_wipe"]
REMOVALS = ["remove_node", "remove_two_nodes", "remove_dead_node", "remove_by_force"]
NODES = ["add_node", *REMOVALS, "outlast", "outlast_and_wipe", "rolling_restart"]
PLACES = ["add_place", "retire", "retire_gently", "squeeze", "create_table"]
LOSSES = ["lose_place", "lose_cut_off_place"]

BASE = {
    # The cluster.
    "nodes": 5,
    "places": 12,
    "regions": 0,
    "zones": 0,
    "cores": [
        1,
        2,
        4,
    ],  # Each node draws one. With more than 2, a busy node runs its replicas on a pool of threads.
    "tls": False,
    "connect_ms": 0,  # From 5, nodes with TLS take each other for distant.
    "host_mb": None,  # The memory that the nodes believe their host to have.
    "replace_after_s": 3,
    "is_upgraded": False,  # It begins on the binary that WAYPOINT_RELEASED names.
    "has_rollout": False,  # It moves to the binary that WAYPOINT_TRIAL names.
    # The faults.
    "seconds": 75,
    "storms_s": [3, 5, 8],
    "fault_gap_s": 0.7,
    "outages_s": [0, 0.1, 0.4, 0.7, 0.8, 1.2, 1.5, 2.5, 4],
    "acts": DISKS
    + NODES
    + PLACES,  # Without lost places, every launch has to get its right result.
    "always": [],  # Acts that every episode has, besides those that it draws.
    "disk_share": 0.7,  # Of episodes, those with an act that costs a disk.
    "tolerated_share": 0.15,  # Of episodes, those of `lasting.py`.
    "killed_share": 0.3,  # Of the operator's commands, those that are killed within 0.3 s, and given again.
    "cuts_regions": False,  # Each lasting fault cuts a region off.
    "outage": None,  # One of `outages.py`, which follows every episode.
    "wrong_clocks": False,
    "power_cuts": False,
    "cached_share": 0,  # Of nodes, those that cannot write directly. See cached.c.
    "known_limits": [],  # Episodes of `limits.py`, in place of random ones.
    # The load.
    "lasting_places": 2 / 3,
    "roaming_share": 0.5,
    "wave_size": 24,
    "wave_gap_s": 0.4,
    "waves_max": 10,
    "large_share": 0.02,
    "long_share": 0.03,
    "flood_size": 600,
    "floods_max": 0,
    "crowd_size": 0,
    "only_load": None,  # One of `loads/`, in place of them all and of the errands.
    "has_extra_loads": False,
    "has_schedules": False,
    "has_finding": False,
    "tellers": 6,
    "teller_gap_s": 0.03,
    "grants_share": 0.5,  # Of runs, those in which tokens are granted and revoked all the time.
    "row_bytes": 2000,
    "tide_places": 2,
    "has_database": False,
    "least_events": {},  # The load goes on after the faults, until the history has so many of each kind.
    "has_nights": False,  # They take the place of the waves.
}
BRISK = {
    "places": 18,
    "lasting_places": 1 / 3,
    "roaming_share": 0.9,
    "tolerated_share": 0,
    "storms_s": [2, 4],
}
BRISK |= {"outages_s": [0, 0, 0.2, 0.8, 1.5]}
REQUESTS = {"has_extra_loads": True, "only_load": "sends", "waves_max": 2, "tellers": 2}
FINDING = BRISK | {"only_load": "finding", "places": 9, "waves_max": 2, "tellers": 1}
OUTAGES = {"only_load": "sends", "cores": [1], "waves_max": 2, "tellers": 2, "tolerated_share": 0}
KNOWN = {"replace_after_s": 600, "waves_max": 6, "seconds": 20, "killed_share": 0}

PROFILES = {
    # A control: the whole load, and no fault but the last kill of every node.
    "calm": {
        "faults": [],
        "acts": [],
        "always": ["back_up"],
        "tolerated_share": 0,
        "seconds": 30,
        "floods_max": 1,
        "has_database": True,
        "has_extra_loads": True,
        "has_schedules": True,
        # What `doctor.py` needs, however slow the machine is.
        "least_events": {"wave": 20, "errand": 6, "corrected": 1, "role": 300, "paged": 3},
    },
    # The faults behind known bugs. Those that can wreck a cluster have one of their own.
    "known-restart": KNOWN | {"known_limits": ["dead_and_restart"], "replace_after_s": 10},
    "known-links": KNOWN | {"known_limits": ["large_packets_lost", "cut_and_restarts"]},
    "known-answers": KNOWN | {"known_limits": ["suspended_launch", "revoked_then_restored"]},
    "known-places": KNOWN | {"known_limits": ["added_while_cut_off"], "nodes": 7},
    "known-mail": KNOWN | {"known_limits": ["home_lost_with_messages"]},
    "known-clock": KNOWN | {"known_limits": ["restart_with_a_wrong_clock"], "wrong_clocks": True},
    "known-tokens": KNOWN | {"known_limits": ["machine_replaced"], "grants_share": 0},
    "known-removal": KNOWN | {"known_limits": ["old_disk_and_removal"]},
    "known-founding": KNOWN
    | {"known_limits": ["all_machines_installed_afresh"], "grants_share": 0, "tellers": 0},
    "known-first-node": KNOWN | {"known_limits": ["first_node_restored"], "nodes": 1},
    "known-disks": KNOWN
    | {"known_limits": ["disk_hung", "disk_full", "disk_damaged"], "power_cuts": True, "nodes": 4},
    "known-clients": KNOWN | {"known_limits": ["commands_beside_a_mute_node"], "nodes": 3},
    "known-bookmark": KNOWN | {"known_limits": ["restart_beside_a_death"]},
    "known-halt": KNOWN
    | {"known_limits": ["two_disks_missing"], "nodes": 3, "has_extra_loads": True},
    # The requests behind past bugs, under the usual faults, and under many short ones.
    "requests": REQUESTS,
    "rapid-requests": REQUESTS
    | {"nodes": 3, "places": 6, "acts": DISKS + PLACES, "tolerated_share": 0}
    | {"outages_s": [0, 0, 0, 0.05, 0.2, 0.8, 1.3], "fault_gap_s": 0.25},
    # Drivers of schedules are deposed in the middle of their plans.
    "schedules": {"has_schedules": True, "nodes": 4, "places": 6, "waves_max": 2, "tellers": 0}
    | {"acts": DISKS + PLACES, "tolerated_share": 0, "fault_gap_s": 1},
    # Launches are listed and traced while their homes fail over and retire, and while those are lost.
    "finding": FINDING | {"always": ["retire", "add_place"], "acts": DISKS + NODES + PLACES},
    "finding-losses": FINDING
    | {"always": ["lose_place"], "acts": ["wipe", "add_place"], "places": 6},
    # A zone is lost after each change of the nodes.
    "zones": OUTAGES | {"outage": "zone", "zones": 3, "nodes": 6, "acts": [*NODES, "add_place"]},
    # Batches avoid a region or a depot that is offline.
    "offline-region": OUTAGES
    | {"outage": "region", "regions": 3, "nodes": 9, "tls": True, "acts": ["wipe", "add_place"]},
    "offline-depot": OUTAGES
    | {"outage": "depot", "nodes": 14, "places": 28, "acts": ["wipe"], "replace_after_s": 600},
    # Outages that outlast the timeouts of leases, removals, requests and the cache of code.
    "long": {
        "nodes": 6,
        "outages_s": [0.5, 1, 3, 9, 12, 12, 20, 35, 65],
        "fault_gap_s": 1.2,
        "replace_after_s": 10,
    },
    # Faults that hold until a batch has ended.
    "lasting": {"nodes": 8, "tolerated_share": 0.9},
    # Three busy nodes with many threads each.
    "threads": {
        "nodes": 3,
        "places": 30,
        "cores": [8, 16],
        "floods_max": 3,
        "acts": DISKS + PLACES,
    },
    # Busy nodes with many threads, while the map changes under them.
    "threads-churn": {"nodes": 4, "places": 24, "cores": [4, 12], "floods_max": 2},
    # The default shape, over TLS.
    "churn": {"tls": True},
    # A fault every quarter of a second, each so short that the cluster keeps working between them.
    "rapid": {
        "outages_s": [0, 0, 0, 0.05, 0.2, 0.8, 1.3],
        "fault_gap_s": 0.25,
        "tolerated_share": 0,
    }
    | {"waves_max": 6, "cores": [2, 6], "replace_after_s": 1},
    # Many clients at few places, so that most reads begin just after a write has been confirmed.
    "reads": {"nodes": 4, "places": 3, "lasting_places": 1, "cores": [4, 8], "waves_max": 2}
    | {"tellers": 16, "teller_gap_s": 0.002, "acts": DISKS + NODES, "tolerated_share": 0},
    # Small steps queue at two places, whose workers have nothing else to do.
    "convoys": {"nodes": 3, "places": 2, "lasting_places": 1, "cores": [4, 8], "acts": DISKS}
    | {"only_load": "crowds", "floods_max": 3, "flood_size": 1500, "waves_max": 1, "long_share": 0}
    | {"tolerated_share": 0, "fault_gap_s": 3, "outages_s": [0, 0.2, 0.8, 1.5]},
    # Hardly any load, so that no later traffic can make up for a message that was lost.
    "quiet": {
        "nodes": 6,
        "places": 18,
        "waves_max": 2,
        "wave_size": 4,
        "wave_gap_s": 0.1,
        "tellers": 0,
    }
    | {
        "grants_share": 0,
        "storms_s": [1, 2, 4],
        "fault_gap_s": 0.4,
        "outages_s": [0, 0, 0.2, 0.8, 1.5, 3],
    },
    # An old or empty disk in every episode, while the only replica with all the data is away.
    "disks": {
        "acts": ["tempt"],
        "disk_share": 1,
        "tolerated_share": 0,
        "replace_after_s": 600,
        "waves_max": 5,
    },
    # Power cuts of one node, several or all, among everything else.
    "power": {"power_cuts": True, "nodes": 4, "places": 9, "tolerated_share": 0}
    | {"outages_s": [0, 0, 0.2, 0.8, 1.5], "fault_gap_s": 1.2, "waves_max": 6}
    | {"cached_share": 0.7},
    # Every episode loses whatever was confirmed before two disks had synced it.
    "syncs": {"power_cuts": True, "nodes": 3, "places": 9, "tolerated_share": 0, "waves_max": 3}
    | {"acts": [], "always": ["cut_power_and_wipe"], "fault_gap_s": 8, "storms_s": [5]}
    | {"cached_share": 1},
    # Every place flushes as often as it can, and leaders last for several flushes.
    "flushes": {"nodes": 3, "places": 12, "lasting_places": 1, "tide_places": 12, "acts": ["wipe"]}
    | {"power_cuts": True, "tolerated_share": 0, "waves_max": 1, "tellers": 1, "disk_share": 0.3}
    | {"fault_gap_s": 6, "storms_s": [8], "outages_s": [0, 0.2, 0.8], "cached_share": 0.7},
    # An empty disk in every episode, which is filled over connections that keep breaking.
    "snapshots": {"nodes": 3, "places": 6, "acts": [], "always": ["wipe_behind_brittle_links"]}
    | {"tolerated_share": 0, "waves_max": 3, "fault_gap_s": 3, "replace_after_s": 600},
    # Transactions in a PostgreSQL server, which crashes too.
    "databases": BRISK
    | {"has_database": True, "nodes": 4, "places": 12, "waves_max": 3, "fault_gap_s": 0.4},
    "nights": {"has_nights": True, "nodes": 4, "places": 8, "tellers": 0, "acts": DISKS + NODES}
    | {"tolerated_share": 0, "fault_gap_s": 1.5, "outages_s": [0, 0, 0.2, 0.8, 1.5]},
    # A full place in every episode, and short faults that lose its refusals.
    "full": BRISK | {"places": 9, "always": ["squeeze"], "acts": DISKS, "fault_gap_s": 0.4},
    # Nodes come and go in every episode.
    "members": {
        "nodes": 7,
        "places": 14,
        "replace_after_s": 2,
        "always": ["add_node"],
        "acts": ["wipe", *NODES],
    }
    | {
        "waves_max": 6,
        "fault_gap_s": 0.4,
        "tolerated_share": 0.05,
        "storms_s": [3, 5],
        "row_bytes": 40_000,
    },
    # A cluster that begins with one node, and grows.
    "growing": {"nodes": 1, "places": 6, "always": ["add_node"]},
    # Many nodes and few places, so that most pairs of nodes share none.
    "wide": {"nodes": 11, "cores": [1, 1, 3], "fault_gap_s": 0.4, "tolerated_share": 0.3},
    "regions": {"nodes": 10, "regions": 3, "cores": [1, 1, 3], "fault_gap_s": 0.5, "tls": True},
    "registries": {"nodes": 9, "regions": 3, "cores": [1], "tls": True, "waves_max": 4}
    | {"cuts_regions": True, "tolerated_share": 0.7},
    # Packets are compressed, large agents go in chunks, and their entries are abridged.
    "distant": {"tls": True, "connect_ms": 6, "nodes": 4, "places": 8, "cores": [4]}
    | {"large_share": 0.2, "wave_size": 10, "waves_max": 6, "fault_gap_s": 1},
    # Calls with deadlines queue for a service's rate.
    "deadlines": {"only_load": "deadlines", "nodes": 3, "places": 3, "lasting_places": 1}
    | {"waves_max": 1, "tellers": 1, "acts": DISKS, "tolerated_share": 0},
    # Agents grow until they must be swapped out.
    "swapping": {"host_mb": 1000, "only_load": "growers", "nodes": 4, "places": 6, "waves_max": 0}
    | {"tellers": 1, "acts": DISKS + NODES, "tolerated_share": 0, "fault_gap_s": 3},
    # Agents queue at one node. No node is added or replaced, so only the load can move a replica.
    "spreading": {"crowd_size": 500, "only_load": "crowds", "nodes": 6, "places": 36, "cores": [1]}
    | {"waves_max": 2, "tellers": 2, "acts": ["wipe"], "disk_share": 0.2, "replace_after_s": 600}
    | {"tolerated_share": 0, "fault_gap_s": 4, "outages_s": [0, 0.2, 0.8]},
    # Enough nodes for small messages to go through relays.
    "relays": {
        "nodes": 52,
        "places": 52,
        "cores": [1],
        "fault_gap_s": 0.3,
        "waves_max": 6,
        "tolerated_share": 0.3,
    },
    # Homes hand their launches and mailboxes on, again and again.
    "retirements": BRISK
    | {"always": ["retire", "retire", "add_place", "add_place"], "acts": DISKS + PLACES},
    # Places are declared lost, among everything else.
    "losses": BRISK
    | {"nodes": 7, "always": ["lose_place", "add_place"], "acts": BASE["acts"] + LOSSES}
    | {"has_extra_loads": True},
    # Backups in every storm. One of them is restored at the end.
    "backups": {
        "always": ["back_up"],
        "acts": [*DISKS, *NODES, "add_place", "retire"],
        "seconds": 40,
        "tolerated_share": 0,
    },
    "uneven-backups": {"always": ["back_up_unevenly"], "acts": [], "faults": [], "seconds": 20}
    | {"nodes": 7, "tolerated_share": 0},
    "upgrade": {"is_upgraded": True, "seconds": 40},
    "rollout": {"has_rollout": True, "nodes": 4, "seconds": 40, "tolerated_share": 0}
    | {"acts": ["wipe", *PLACES], "fault_gap_s": 2},
    # Each node's time of day jumps, by up to 30 years.
    "clocks": {"wrong_clocks": True, "tls": True},
    # Large agents, large rows and many long steps.
    "heavy": {
        "nodes": 4,
        "places": 6,
        "cores": [2, 8],
        "large_share": 0.3,
        "long_share": 0.2,
        "row_bytes": 100_000,
    }
    | {"wave_size": 10, "waves_max": 6, "fault_gap_s": 1},
}
# The profiles that need a second binary, and the variable that names it.
OTHER_BINARIES = {"upgrade": "WAYPOINT_RELEASED", "rollout": "WAYPOINT_TRIAL"}


def settings_for(profile, **changes):
    given = {key: value for key, value in changes.items() if value is not None}
    return BASE | PROFILES[profile] | {"profile": profile} | given
