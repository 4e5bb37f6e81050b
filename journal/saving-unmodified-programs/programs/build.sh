# make builds and runs many small programs. It goes by dates, so a second make must find nothing to do, and a third only one file.
for i in $(seq 60); do printf '#include <iostream>\n#include <map>\nint main() { std::cout << %d * %d << std::endl; }\n' $i $i > p$i.cc; done
printf 'all: $(patsubst %%.cc,%%.txt,$(wildcard *.cc))\n%%.txt: %%.cc\n\t/usr/bin/g++ -B/usr/bin -O2 -o $*.exe $<\n\t./$*.exe > $@\n' > Makefile
make && make && cat p*.txt > out && touch p7.cc && make >> out
