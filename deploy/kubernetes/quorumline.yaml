apiVersion: v1
kind: Namespace
metadata:
  name: quorumline
  labels: { pod-security.kubernetes.io/enforce: restricted }
---
# Gives each replica the name quorumline-N.quorumline.NAMESPACE.svc.cluster.local. Clients list them all, and choose for themselves.
apiVersion: v1
kind: Service
metadata:
  name: quorumline
spec:
  clusterIP: None
  # No replica is ready until it has found its peers.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: quorumline }
  ports:
    - { name: client, port: 7400 }
    - { name: peer, port: 7500, protocol: UDP }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: quorumline
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: quorumline }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: quorumline
spec:
  serviceName: quorumline
  # This only counts pods. `quorumline member` changes who votes.
  replicas: 7
  # One at a time, the first pod would wait for a majority for ever.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app.kubernetes.io/name: quorumline }
  template:
    metadata:
      labels: { app.kubernetes.io/name: quorumline }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      # Four replicas on one node or in one zone would make it a single point of failure.
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: { app.kubernetes.io/name: quorumline }
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: quorumline }
      initContainers:
        # Waits on a new volume until `deliver` has brought the member's folder. A Secret cannot hold that folder: after the loss of
        # a volume, the member would start from it again and vote without remembering its earlier votes.
        # The file `hold` keeps the replica stopped, for commands such as `vouch`.
        - name: wait
          image: quorumline
          command: [sh, -c, 'trap "exit 1" TERM; until [ -e member ] && [ ! -e hold ]; do sleep 1; done']
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts: &volumes
            - { name: data, mountPath: /var/lib/quorumline }
            - { name: anchor, mountPath: /var/lib/quorumline-anchors }
      containers:
        - name: replica
          image: quorumline
          ports:
            - { name: client, containerPort: 7400 }
            - { name: peer, containerPort: 7500, protocol: UDP }
          # The replica keeps itself under 1 GiB, and the rest is page cache. A limit on CPU would pause it.
          resources:
            requests: { cpu: "1", memory: 2Gi }
            limits: { memory: 2Gi }
          # The port is closed while the replica recovers or migrates its data.
          startupProbe:
            httpGet: { path: /livez, port: client, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: { path: /livez, port: client, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: client, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
          securityContext: *confined
          volumeMounts: *volumes
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 16Gi }
    # The anchor tells the data volume from a snapshot of it, so never back it up or restore it. It has a claim of its own so that it
    # follows the pod. In a hostPath, each pod that changed nodes would count as moved, and a majority of those would need an operator.
    - metadata:
        name: anchor
        labels: { velero.io/exclude-from-backup: "true" }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 1Gi }
