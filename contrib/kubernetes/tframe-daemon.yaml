# One daemon per node. An application's pod mounts the same hostPath, sets
# daemon = "/run/tframe/daemon.sock", binds its pod IP, and needs no capability.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: tframe-daemon
spec:
  selector:
    matchLabels: {app: tframe-daemon}
  template:
    metadata:
      labels: {app: tframe-daemon}
    spec:
      hostNetwork: true
      containers:
        - name: daemon
          image: IMAGE_WITH_TFRAME
          command: [tframe, daemon, --socket, /run/tframe/daemon.sock]
          readinessProbe:
            exec:
              command: [tframe, stat, --json, --daemon, /run/tframe/daemon.sock]
          securityContext:
            capabilities:
              drop: [ALL]
              # SYS_ADMIN lets the daemon open a device in a pod's network namespace.
              add: [NET_RAW, NET_ADMIN, BPF, SYS_ADMIN, CHOWN, SETUID, SETGID]
          volumeMounts:
            - {name: socket, mountPath: /run/tframe}
      volumes:
        - name: socket
          hostPath: {path: /run/tframe, type: DirectoryOrCreate}
