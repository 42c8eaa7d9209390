"""For scripts in which a failed node can give no proof, so that its locks must stay."""
from watch import *


def waits_for_proof():
    return re.search(r"glockworks fence \S* ?--\S+-off", gw("status", "--config", DIR).stdout)


class Change:
    """Another node's work, which needs a failed node's lock. This returns once it is done, or has waited for proof for 3 s."""
    def __init__(self, work, *words):
        self.is_done = False
        threading.Thread(target=self.insist, args=(work, *words), daemon=True).start()
        until(lambda: self.is_done or waits_for_proof(), 60), within(3, lambda: self.is_done)

    def insist(self, *call):
        while (outcome := attempt(*call)) == "EIO": time.sleep(0.2)
        self.is_done = not isinstance(outcome, str)

    def must_end(self):
        until(lambda: self.is_done)
