"""The same records through pickle, with the cycle collector off (timeit's default), which favours pickle."""
import pickle, statistics, sys, timeit

n = int(sys.argv[1])
data = [{"id": i, "sku": f"SKU-{i:08}", "depot": f"depot-{i % 200:03}", "price": i * 0.25,
         "qty": i % 50, "note": f"left at loading bay {i:08}"} for i in range(n)]

def median_us(work):
    return statistics.median(timeit.repeat(work, number=1, repeat=2001 if n < 1000 else 7)) * 1e6

dumps = median_us(lambda: pickle.dumps(data, 5))
both = median_us(lambda: pickle.loads(pickle.dumps(data, 5)))
print(f"pickle: {len(pickle.dumps(data, 5))} bytes, dumps {dumps:.1f} us, dumps+loads {both:.1f} us")
