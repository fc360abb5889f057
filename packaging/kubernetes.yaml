# Three nodes, each on its own machine. It needs the secret `hivegraph`; see docs/deployment.md.
apiVersion: v1
kind: Service
metadata:
  name: hivegraph-peers
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: {app: hivegraph}
  ports:
    - {name: peer, port: 7500}
---
apiVersion: v1
kind: Service
metadata:
  name: hivegraph
spec:
  selector: {app: hivegraph}
  ports:
    - {name: client, port: 7400}
    - {name: http, port: 7600}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: hivegraph
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: hivegraph}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: hivegraph
spec:
  serviceName: hivegraph-peers
  replicas: 3
  # No node is ready without a majority.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: hivegraph}
  template:
    metadata:
      labels: {app: hivegraph}
    spec:
      terminationGracePeriodSeconds: 30
      securityContext: {runAsNonRoot: true, fsGroup: 999, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: hivegraph}
      containers:
        - name: server
          image: hivegraph:0.2.0
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          args:
            - server
            - --data-dir=/var/lib/hivegraph/data
            - --listen=0.0.0.0:7400
            - --peer-listen=0.0.0.0:7500
            - --http-listen=0.0.0.0:7600
            - --advertise-host=$(POD_NAME).hivegraph-peers
            - --failure-domain=$(POD_NAME)
            - --join=hivegraph-0.hivegraph-peers:7500,hivegraph-1.hivegraph-peers:7500,hivegraph-2.hivegraph-peers:7500
            - --users-file=/etc/hivegraph/users
            - --peer-secret-file=/etc/hivegraph/peer-secret
            - --memory-mib=7168
            - --shutdown-delay-ms=15000
          resources:
            limits: {cpu: "4", memory: 8Gi}
          readinessProbe:
            httpGet: {path: /readyz, port: 7600}
            periodSeconds: 3
            timeoutSeconds: 3
          # The conversion of an old store can precede the first answer by a long time.
          startupProbe:
            httpGet: {path: /healthz, port: 7600}
            periodSeconds: 5
            failureThreshold: 4320
          livenessProbe:
            httpGet: {path: /healthz, port: 7600}
            timeoutSeconds: 3
          volumeMounts:
            - {name: data, mountPath: /var/lib/hivegraph}
            - {name: credentials, mountPath: /etc/hivegraph, readOnly: true}
      volumes:
        - name: credentials
          secret:
            secretName: hivegraph
            items:
              - {key: users, path: users}
              - {key: peer-secret, path: peer-secret}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: hivegraph-init
spec:
  ttlSecondsAfterFinished: 600
  template:
    spec:
      restartPolicy: OnFailure
      containers:
        - name: init
          image: hivegraph:0.2.0
          args:
            - init
            - --if-needed
            - --address=hivegraph-0.hivegraph-peers:7400
            - --user=operator
            - --password-file=/etc/hivegraph/password
          volumeMounts:
            - {name: credentials, mountPath: /etc/hivegraph, readOnly: true}
      volumes:
        - name: credentials
          secret:
            secretName: hivegraph
            items:
              - {key: password, path: password}
