class A:
    def get(self):
        return "A"

    def put(self, value):
        print("A sets", value)

    x = property(fget=get, fset=put)


class B(A):
    @A.x.getter
    def x(self):
        return "B" + A.x.fget(self)


class C(A):
    x = "plain"


b, c = B(), C()
b.x = 1
c.x = 2
print(A().x, b.x, c.x, A.x.fdel)
