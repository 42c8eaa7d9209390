+++
topic = "speed"
+++

# One call for a fault
