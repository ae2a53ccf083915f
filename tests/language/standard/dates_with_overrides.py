from datetime import UTC, date, datetime, time, timedelta, timezone


class Day(date):
    year = 1999
    __hash__ = date.__hash__

    def toordinal(self):
        return 1

    def isoformat(self):
        return "its own text"

    def __eq__(self, other):
        return True


class Moment(datetime):
    def utcoffset(self):
        return timedelta(hours=5)

    def replace(self, **fields):
        return "replaced"

    def __add__(self, other):
        return "added"


class Span(timedelta):
    days = 99


day, first = Day(2020, 1, 5), date(2020, 1, 1)
print(day, day - first, day.weekday(), day.ctime(), day != first, datetime.combine(day, time()))
moment = Moment(2020, 1, 5, tzinfo=UTC)
east = timezone(timedelta(hours=1))
print(moment, moment - datetime(2020, 1, 5, tzinfo=east), moment.astimezone(east), moment.timestamp())
print(first + Span(2), first - Span(2), Span(2))
