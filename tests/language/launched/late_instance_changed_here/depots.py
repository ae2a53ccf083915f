import decimal


class Depot:
    visits = decimal.Decimal(0)


NORTH = Depot()
