import os, time
os.mkdir("d")
for i in range(10): open(f"d/run{i}","w").write("1")
total=0
for e in os.scandir("d"):  # one getdents gives all ten
    total+=int(open(e).read()); open(e.path+".fit","w").write("1"); time.sleep(.8)
print(total)
