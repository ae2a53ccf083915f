_Vault__shared = "module"


class Vault:
    __count = 1
    __size: int = 2

    def __open(self, __key, *, __mode="r"):
        __local = [__key for _ in "a"]
        return __local, __mode, __shared, dict(__word=1)

    def use(self):
        self.__count += 1
        return self.__open("k"), self.__open(_Vault__key=1, _Vault__mode="w")

    class __Inner:
        __deep = __qualname__


class __:
    __plain = 1


vault = Vault()
print(vault.use(), vars(vault), list(Vault.__annotations__))
print(Vault._Vault__open.__name__, Vault._Vault__Inner._Inner__deep, __.__plain)
