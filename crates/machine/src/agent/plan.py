# A schedule's plan. `place/src/schedules/plan.rs` says how its lines are launched.


class _Plan:
    """Stands for the main module in `_launch`."""

    def main(due: int) -> None:  # noqa: N805
        count = step_ends_at = step_length = round_length = round_began_at = 0
        lines = _main_module().plan(due)
        if lines is None:
            raise TypeError("`plan` must yield its launches, but it has returned None")
        for line in lines:
            try:
                text = _native("agent.to_json")(line)
            except TypeError:
                text = None
            if text is None:
                text = _native("agent.to_json")(_json_data(line, _result_part))
            _print_text(f"\x1eplan {count} {text}\n")
            count += 1
            step_length += len(text)
            line = text = None
            # A step that runs out of its budget loses its lines, so the first steps have few.
            if count >= step_ends_at or step_length >= 1 << 19:
                step_ends_at, round_length, step_length = count + min(count >> 4, 4096), round_length + step_length, 0
                if count - round_began_at < 1 << 15 and round_length < 1 << 22:
                    _native("waypoint.sleep")(0)
                else:
                    round_length, round_began_at = 0, count
                    _print_text(f"\x1eplan {count}\n")
                    _native("agent.call")(b"\xff" * 15 + b"\xfe", ("take", (), {}))
