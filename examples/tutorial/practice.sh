#!/bin/sh
# Starts the grid on which the manual's examples run. Run it in a copy of this folder; `tess down --dir grid` stops it.
set -eu
[ -d archive ] || python3 make_events.py archive
tess up --dir grid --archive archive --regions 1 --pilots 1 --destination "eos=$PWD/eos" --detach \
    --mount "$(python3 -c 'import sys; print(sys.prefix)')" --mount "$(python3 -c 'import sys; print(sys.base_prefix)')"
export TESS_CONFIG="$PWD/grid/client.yaml"
tess dataset add signal signal/ --meta xsec=2.5
tess dataset add background background/ --meta xsec=40

# A real environment is gigabytes. This one calls the Python that is mounted above, and has add.py for ROOT's hadd.
mkdir -p hep/bin hep/lib
cp add.py hep/bin
cp -R "$(python3 -c 'import tess; print(*tess.__path__)')" hep/lib
printf '#!/bin/sh\nPYTHONPATH=${PYTHONPATH:+$PYTHONPATH:}${0%%/bin/*}/lib exec "%s" "$@"\n' \
    "$(python3 -c 'import sys; print(sys.executable)')" >hep/bin/python3
printf '#!/bin/sh\nexec python3 "${0%%/*}/add.py" "$@"\n' >hep/bin/hadd
chmod +x hep/bin/python3 hep/bin/hadd
tess software add hep hep
