#!/usr/bin/env python3
"""Draws the plots in journal/decisions/plots, as SVG on standard output.

    benches/plot.py night night.json --marks 180,360,540:busiest --line 40000 > night.svg
    benches/plot.py line scaling.csv --y "hops/s a machine" > scaling.svg
    benches/plot.py bar scaling.csv --title "CPU a hop" --y µs > cpu.svg

`night` reads what `waypoint night --json` printed, and marks its crashes, release and forgetting
by itself. A table is CSV with a header: the first column runs along the bottom, evenly spaced, and
each other is a series. A cell may be empty.
"""

import argparse
import csv
import json
import math
import statistics
import sys
from html import escape

WIDTH, LEFT, RIGHT = 860, 64, 20
TITLE_HEIGHT, HEADING_HEIGHT, FOOT_HEIGHT = 34, 34, 44
NIGHT_PANEL_HEIGHT, TABLE_PANEL_HEIGHT = 110, 260
# Told apart by colour-blind readers too.
COLOURS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"]
INK, FAINT, GRID, MARK = "#222222", "#666666", "#e4e4e4", "#c9a0a0"
GIB = 1 << 30
# A longer timeline has a point for every few seconds.
POINTS_MAX = 800
MINUTES_FROM_SECONDS = 300


class Drawing:
    def __init__(self, title):
        self.parts = []
        self.bottom = TITLE_HEIGHT if title else 0
        if title:
            self.text(LEFT, 24, title, size=16)

    def text(self, x, y, words, anchor="start", colour=INK, size=12):
        style = f'text-anchor="{anchor}" fill="{colour}" font-size="{size}"'
        self.parts.append(f'<text x="{x:.1f}" y="{y:.1f}" {style}>{escape(words)}</text>')

    def line(self, points, colour, width=1.0, is_dashed=False):
        path = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
        style = f'fill="none" stroke="{colour}" stroke-width="{width}" stroke-linejoin="round"'
        dashes = ' stroke-dasharray="5,4"' if is_dashed else ""
        self.parts.append(f'<polyline points="{path}" {style}{dashes}/>')

    def box(self, x, y, width, height, colour):
        size = f'width="{width:.1f}" height="{height:.1f}"'
        self.parts.append(f'<rect x="{x:.1f}" y="{y:.1f}" {size} fill="{colour}"/>')

    def panel(self, heading, height, largest):
        """Adds a grid from 0 to `largest` or a little more, and returns where a value lies on it."""
        top = self.bottom + HEADING_HEIGHT
        self.bottom = bottom = top + height
        self.text(LEFT, top - 10, heading, size=13)
        ticks = round_ticks(largest, wanted=max(3, height // 50))

        def y_of(value):
            return bottom - height * value / ticks[-1]

        for tick in ticks:
            self.line([(LEFT, y_of(tick)), (WIDTH - RIGHT, y_of(tick))], GRID if tick else FAINT)
            self.text(LEFT - 8, y_of(tick) + 4, number(tick), "end", FAINT)
        return y_of

    def foot(self, labels, caption):
        for x, label in labels:
            self.text(x, self.bottom + 17, label, "middle", FAINT)
        self.text((LEFT + WIDTH - RIGHT) / 2, self.bottom + 35, caption, "middle")
        self.bottom += FOOT_HEIGHT

    def svg(self):
        size = f'width="{WIDTH}" height="{self.bottom}"'
        head = f'<svg xmlns="http://www.w3.org/2000/svg" {size} viewBox="0 0 {WIDTH} {self.bottom}"'
        # Its own background keeps it legible on a dark page.
        start = [f'{head} font-family="sans-serif">', f'<rect {size} fill="white"/>']
        return "\n".join([*start, *self.parts, "</svg>", ""])


def round_ticks(largest, wanted):
    """About so many round numbers from 0, of which the last is `largest` or more."""
    largest = largest or 1
    power = 10 ** math.floor(math.log10(largest / wanted))
    step = next(power * each for each in (1, 2, 5, 10) if power * each * (wanted + 1) >= largest)
    return [step * count for count in range(math.ceil(largest / step) + 1)]


def number(value):
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def night_marks(summary, given):
    """(second, label) for what the night knows of, and for `SECOND` or `SECOND:LABEL` in `given`."""
    marks = [(crash["at_seconds"], "") for crash in summary["crashes"]]
    marks += [(summary.get("released_at_seconds"), "release")]
    marks += [(summary.get("forgotten_at_seconds"), "forget")]
    for mark in filter(None, given.split(",")):
        second, _, label = mark.partition(":")
        marks.append((float(second), label))
    return [(second, label) for second, label in marks if second is not None]


def draw_night(drawing, options):
    summary = json.load(options.file)
    panels = [
        ("hops a second", summary["hops_by_second"], 1, statistics.mean),
        ("longest hop, s", summary["longest_hop_ms_by_second"], 1000, max),
        ("memory of all nodes, GiB", summary["memory_bytes_by_second"], GIB, max),
        ("disk in use on all nodes, GiB", summary["disk_in_use_bytes_by_second"], GIB, max),
    ]
    length = max(1, *(len(values) for _, values, _, _ in panels))
    stride = math.ceil(length / POINTS_MAX)
    marks = [mark for mark in night_marks(summary, options.marks) if mark[0] <= length]

    def x_of(second):
        return LEFT + (WIDTH - LEFT - RIGHT) * second / length

    for rank, (heading, values, unit, merge) in enumerate(panels):
        starts = range(0, len(values), stride)
        points = [(at + stride / 2, merge(values[at : at + stride]) / unit) for at in starts]
        level = options.line if rank == 0 else None
        largest = max([level or 0, *(value for _, value in points)])
        y_of = drawing.panel(heading, NIGHT_PANEL_HEIGHT, largest)
        for second, label in marks:
            x, top = x_of(second), drawing.bottom - NIGHT_PANEL_HEIGHT
            drawing.line([(x, top), (x, drawing.bottom)], MARK)
            if label and rank == 0:
                drawing.text(x, top - 3, label, "middle", FAINT, size=10)
        if level:
            drawing.line([(LEFT, y_of(level)), (WIDTH - RIGHT, y_of(level))], INK, is_dashed=True)
        drawing.line([(x_of(at), y_of(value)) for at, value in points], COLOURS[rank], 1.4)

    unit, name = (60, "minutes") if length >= MINUTES_FROM_SECONDS else (1, "seconds")
    ticks = [tick for tick in round_ticks(length / unit, wanted=10) if tick * unit <= length]
    drawing.foot([(x_of(tick * unit), number(tick)) for tick in ticks], f"{name} since the first launch")


def draw_table(drawing, options):
    (caption, *names), *rows = filter(None, csv.reader(options.file, skipinitialspace=True))
    series = [
        [(at, float(row[column])) for at, row in enumerate(rows) if "".join(row[column : column + 1])]
        for column in range(1, len(names) + 1)
    ]
    largest = max([options.line or 0, *(value for points in series for _, value in points)])
    # The room above the highest point is for its figure.
    y_of = drawing.panel(options.y, TABLE_PANEL_HEIGHT, largest * 1.06)
    slot = (WIDTH - LEFT - RIGHT) / len(rows)
    bar = min(80, slot * 0.7 / len(names))
    for rank, points in enumerate(series):
        colour = COLOURS[rank % len(COLOURS)]
        shift = (rank - (len(names) - 1) / 2) * bar if options.kind == "bar" else 0
        places = [(LEFT + slot * (at + 0.5) + shift, y_of(value)) for at, value in points]
        if options.kind == "line":
            drawing.line(places, colour, 2)
        for (x, y), (_, value) in zip(places, points):
            if options.kind == "bar":
                drawing.box(x - bar / 2 + 1, y, bar - 2, y_of(0) - y, colour)
            else:
                drawing.box(x - 3, y - 3, 6, 6, colour)
            drawing.text(x, y - 8, number(value), "middle", colour, size=11)
    if options.line:
        y = y_of(options.line)
        drawing.line([(LEFT, y), (WIDTH - RIGHT, y)], INK, is_dashed=True)
    if len(names) > 1:
        draw_legend(drawing, names, drawing.bottom - TABLE_PANEL_HEIGHT - 10)
    drawing.foot([(LEFT + slot * (at + 0.5), row[0]) for at, row in enumerate(rows)], caption)


def draw_legend(drawing, names, y):
    x = WIDTH - RIGHT
    for rank, name in reversed(list(enumerate(names))):
        x -= 7 * len(name) + 28
        drawing.box(x, y - 9, 10, 10, COLOURS[rank % len(COLOURS)])
        drawing.text(x + 15, y, name)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kind", choices=["night", "line", "bar"])
    parser.add_argument("file", type=argparse.FileType(encoding="utf-8"), help="or - for standard input")
    parser.add_argument("--title", default="")
    parser.add_argument("--y", default="", help="what a table's values are")
    parser.add_argument("--line", type=float, help="a dashed level, such as a goal")
    parser.add_argument("--marks", default="", help="seconds of a night: 180,360:label,...")
    options = parser.parse_args()
    drawing = Drawing(options.title)
    (draw_night if options.kind == "night" else draw_table)(drawing, options)
    sys.stdout.buffer.write(drawing.svg().encode())


if __name__ == "__main__":
    main()
