"""`keelhold console`, as Prometheus and as a browser see it."""

import json
import re
import subprocess
import urllib.request
from contextlib import contextmanager

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from .programs import KEELHOLD
from .waiting import PATIENCE_S

_WITHOUT_PROXY = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Console:
    """A context in which the console runs."""

    def __init__(self, cluster, *flags):
        self._process = subprocess.Popen([KEELHOLD, "console", "--dir", cluster.dir, "--listen", "127.0.0.1:0", *flags],
                                         stdout=subprocess.PIPE, text=True)
        self.url = re.search(r"http://\S+/", self._process.stdout.readline())[0]
        self.pid = self._process.pid

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop()

    def stop(self):
        self._process.terminate()
        assert self._process.wait(PATIENCE_S) == 0
        self._process.stdout.close()

    def fetch(self, path, **request):
        return fetch(self.url + path, **request)

    def state(self):
        return json.loads(self.fetch("state.json"))

    def metrics(self):
        """{'name{label="value"}': number}"""
        samples = [line.rsplit(" ", 1) for line in self.fetch("metrics").splitlines() if not line.startswith("#")]
        return {series: float(value) for series, value in samples}


def fetch(url, **request):
    with _WITHOUT_PROXY.open(urllib.request.Request(url, **request), timeout=PATIENCE_S) as response:
        return response.read().decode()


class Page:
    def __init__(self, browser):
        self.browser = browser

    def texts(self, selector):
        """All read at one moment, since the page redraws itself."""
        return self.browser.execute_script(
            "return [...document.querySelectorAll(arguments[0])].map((one) => one.innerText ?? one.textContent)", selector)

    def text(self, selector):
        return "\n".join(self.texts(selector))

    def fetched(self):
        return self.browser.execute_script("return performance.getEntriesByType('resource').map((one) => one.name)")


@contextmanager
def in_chromium(url):
    options = webdriver.ChromeOptions()
    # Chromium's own sandbox does not run as root.
    for argument in ("--headless=new", "--no-sandbox", "--no-proxy-server", "--disable-dev-shm-usage",
                     "--disable-background-networking", "--window-size=1360,1200"):
        options.add_argument(argument)
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as browser:
        browser.get(url)
        yield Page(browser)
