# The JVM options of the measurements. The heaps take 48 GiB in all.

# What docs/installation.md recommends for production.
readonly HEAP_OPTIONS=(-Xms4g -Xmx4g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages)
readonly UP_OPTIONS=("${HEAP_OPTIONS[@]/#/--jvm-option=}")
# A pause of the generator would stop thousands of clients at once.
readonly GENERATOR_OPTIONS="${HEAP_OPTIONS[*]} -XX:+UseShenandoahGC"
