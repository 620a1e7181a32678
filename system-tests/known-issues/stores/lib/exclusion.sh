# Source this file with the arguments of ExclusionScenario, which runs in the simulator.
set -uo pipefail
. scripts/find-jdk || exit 2
output=$(java --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -ea -Xmx1g -XX:+UseSerialGC \
  -cp 'weir-testkit/target/classes:weir-testkit/src/test/resources:weir-cli/target/lib/*' \
  system-tests/known-issues/stores/lib/ExclusionScenario.java "$@" 2>&1)
grep '^expected: ' <<<"$output" || { tail -n 20 <<<"$output"; exit 2; }
[[ $output != *has_stalled* ]]
