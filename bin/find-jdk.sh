# shellcheck shell=bash
# Exports JAVA_HOME for a JDK of version 25 or later, or exits with instructions.

find_jdk() {
  local candidate version java_on_path
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    [[ -x $candidate/bin/java && -f $candidate/release ]] || continue
    version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$candidate/release")
    if ((${version:-0} >= 25)); then
      export JAVA_HOME=$candidate
      return
    fi
  done
  cat >&2 <<'MESSAGE'
fenceline: no JDK 25 or later was found. Install one, or set JAVA_HOME to it:
  Debian 13, Ubuntu:  apt install openjdk-25-jdk-headless
  conda:              conda install -c conda-forge openjdk=25
  any Linux:          https://adoptium.net/temurin/releases/?version=25
MESSAGE
  exit 1
}

find_jdk
