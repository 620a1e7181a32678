apiVersion: v2
name: weir
description: The coordinators and workers of a Weir cluster
version: 0.1.0
kubeVersion: ">=1.27.0-0"
