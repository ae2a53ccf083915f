import urllib.request

print(urllib.parse.quote("a b"), urllib.response.addbase.__name__, issubclass(urllib.error.URLError, OSError))
