def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Positive:
    def __set_name__(self, owner, name):
        self.slot = "_" + name

    def __get__(self, instance, owner):
        return "on the class" if instance is None else getattr(instance, self.slot)

    def __set__(self, instance, value):
        if value <= 0:
            raise ValueError
        setattr(instance, self.slot, value)


class Order:
    quantity = Positive()


order = Order()
order.quantity = 3
print(order.quantity, order._quantity, Order.quantity)
attempt(lambda: setattr(order, "quantity", 0))
