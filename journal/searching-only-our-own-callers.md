+++
topic = "speed"
+++

# Searching only our own callers

**Where over eight nodes share a machine, a daemon searches only the threads that have sent it a request. The thread that helps starved programs
pays for the processor time that it uses by sleeping, and an idle node wakes for none of this.**
