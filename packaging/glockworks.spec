# For make-rpm. The program has been built already, and lay-out strips it and compresses its manual.
%global debug_package %{nil}
%global __os_install_post %{nil}
%global _build_id_links none

Name: glockworks
Version: %{program_version}
Release: 1
Summary: Cluster file system for render farms
License: Apache-2.0
Suggests: librbd1
Suggests: logrotate

%description
Many machines mount one shared disk, and each of them sees what a single
Linux machine would. This package has every role: the node, the lock master
and the block store. It starts none of them until told to.

%install
packaging/lay-out rpm "%{program}" "%{buildroot}"

# These enable, stop and restart nothing: restarting a node fails the calls of every program that
# has a file open on it, so the operator chooses when.
%post
if [ -d /run/systemd/system ]; then systemctl daemon-reload || true; fi

%postun
if [ -d /run/systemd/system ]; then systemctl daemon-reload || true; fi

%files
%config(noreplace) /etc/logrotate.d/glockworks
/usr/bin/glockworks
/usr/sbin/*
/usr/lib/systemd/system/*
/usr/lib/sysctl.d/*
/usr/share/bash-completion/completions/*
/usr/share/zsh/site-functions/*
/usr/share/fish/vendor_completions.d/*
/usr/share/man/*/*
/usr/share/doc/glockworks
