# A continuous backup, and a daily verification. Copy this file into deploy/kubernetes, and name it in kustomization.yaml, after:
#
#     kubectl -n quorumline create secret generic backup-credentials --from-file=backup/ --from-file=backup.pub
#     kubectl -n quorumline create secret generic backup-key --from-file=backup.key
#     kubectl -n quorumline create secret generic backup-env --from-env-file=backup.env
#
# backup.env sets ARCHIVE, QUORUMLINE_ENDPOINTS, AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
# Keep another copy of backup.key outside this cluster.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: quorumline-backup
spec:
  # A rollout starts the new pod first, and two at once do no harm. Run two if a node's loss must leave no hole.
  replicas: 1
  selector:
    matchLabels: { app.kubernetes.io/name: quorumline-backup }
  template:
    metadata:
      labels: { app.kubernetes.io/name: quorumline-backup }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        { runAsNonRoot: true, runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
      containers:
        - name: backup
          image: quorumline
          command: [quorumline, backup, --follow, $(ARCHIVE), --keep=14d, "--metrics=0.0.0.0:7480", --log-format=json]
          args: [--credentials=/credentials, --public-key=/credentials/backup.pub]
          envFrom: [{ secretRef: { name: backup-env } }]
          ports: [{ name: metrics, containerPort: 7480 }]
          readinessProbe:
            httpGet: { path: /ready, port: metrics }
          resources:
            requests: { cpu: 200m, memory: 256Mi }
            limits: { memory: 1Gi }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts: [{ name: credentials, mountPath: /credentials }]
      volumes: [{ name: credentials, secret: { secretName: backup-credentials, defaultMode: 0440 } }]
---
apiVersion: batch/v1
kind: CronJob
metadata:
  name: quorumline-verify
spec:
  schedule: "@daily"
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 2
      template:
        spec:
          restartPolicy: Never
          automountServiceAccountToken: false
          enableServiceLinks: false
          securityContext:
            { runAsNonRoot: true, runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
          containers:
            - name: verify
              image: quorumline
              command: [quorumline, backups, $(ARCHIVE), --last=2d, --key=/key/backup.key, --signed-by=/credentials]
              envFrom: [{ secretRef: { name: backup-env } }]
              securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
              volumeMounts: [{ name: credentials, mountPath: /credentials }, { name: key, mountPath: /key }]
          volumes:
            - { name: credentials, secret: { secretName: backup-credentials, defaultMode: 0440 } }
            - { name: key, secret: { secretName: backup-key, defaultMode: 0440 } }
