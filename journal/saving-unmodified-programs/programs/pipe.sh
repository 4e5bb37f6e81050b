# A pipeline of four processes, under a time limit that the gaps together would pass.
timeout 150 sh -c "seq 1 40000000 | awk '{s += sqrt(\$1); printf \"%d %.6f\n\", \$1, s}' | gzip -n -1" | sha256sum > out
