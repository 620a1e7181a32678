# Change streams
