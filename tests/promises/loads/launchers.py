"""Scripts that come back to old batches, read beside a slow launcher, or follow one launch. Their batches are judged
as waves."""

import itertools
import threading

import crew

from . import batches

PAUSE_S = 10  # Longer than a reader waits for a silent launcher.
OLDEST_MAX = 50


def keep_running(clerks, stop):
    waves, rng = clerks.waves, clerks.rng("launchers")
    in_use, lock, serial = set(), threading.Lock(), itertools.count()

    def come_back(batch, token):
        """To launch its ids again from other places, then its own launches, then some new ids."""
        with lock:
            if batch in in_use:
                return
            in_use.add(batch)
        own = waves.rng(f"return/{next(serial)}")
        if ids := [line["id"] for line in waves.read(batch, token)["out"]]:
            own.shuffle(ids)
            impostors = waves.impostors(own, batch, ids)
            waves.launch("repeat", batch, impostors, token, ids=ids)
            waves.send_again(batch)
        if late := waves.launches(own, f"{batch}x{next(serial)}", own.randrange(3), is_simple=True):
            for launch in late:
                launch["place"] = clerks.places.draw(own, is_a_start=True)
            waves.history.write("addition", batch=batch, launches=late)
            waves.launch("late launch", batch, late, token, ids=[it["id"] for it in late])
        waves.read(batch, token)
        in_use.remove(batch)

    def come_back_to_the_oldest():
        """They have been through the most changes."""
        for some in (waves.kept[first : first + 10] for first in range(0, OLDEST_MAX, 10)):
            for thread in [crew.start(come_back, *kept) for kept in some]:
                thread.join()

    def stream(batch, count, **options):
        own = waves.rng(batch)
        launches = waves.launches(own, batch, count, is_simple=True, starts=clerks.places.lasting)
        waves.history.write("wave", batch=batch, fate="stream", launches=launches, rivals=[])
        waves.stream(own, batch, launches, **options)

    def overlap():
        for number, batch in enumerate(batches.rounds("overlap", stop, 0), 1):
            stream(batch, 4, gaps_s=[0, 0.3, 0.7], suspended_s=PAUSE_S * (number % 8 == 0))

    def marathon():
        """One reader follows one batch through every fault."""
        stream("marathon", 2 * clerks.settings["seconds"], gaps_s=[0.5])
        clerks.last_looks.append(lambda: waves.read("marathon"))

    def follow(tag):
        for batch in batches.rounds(f"follow{tag}x", stop, 0.15):
            waves.run(waves.rng(batch), batch)

    def draw():
        return (come_back, *rng.choice(waves.kept)) if waves.kept else None

    threads = [crew.start(overlap), crew.start(marathon), *(crew.start(follow, it) for it in "ab")]
    clerks.last_calls.append(come_back_to_the_oldest)
    batches.keep_starting(draw, stop, gap_s=0.4, at_once_max=20)
    for thread in threads:
        thread.join()
