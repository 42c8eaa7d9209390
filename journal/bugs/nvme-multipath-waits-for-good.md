+++
status = "fixed"
+++

# `format` waited for good on dm-multipath over NVMe

Every `mpath-` device was taken for SCSI. An NVMe path is `live`, and never `running`, so no path seemed to be up, and `format` printed nothing.

Such a device is now refused, with the advice to use the kernel's own multipath. It was shown, and the fix tried, once in a guest. There is no regression test.
